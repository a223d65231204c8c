# No need waits for one that cannot be met

## The problem
The planner goes through its queue in order of urgency, and ends a round once its failed searches have cost a few milliseconds. Without that bound, one idle host that suits no group is tried for each of a storm's million needs.
But the needs that fail stay at the head. With enough of them, no round reached any other, and [files were lost](bugs/b5010-seats-with-no-host-stopped-all-repair.md).

A fix must keep three things: a round is short, the most urgent seat gets a host that comes free, and a seat that can be rebuilt waits for no number of seats that cannot.

## The options
Only the last was built. The others lost on paper, for these reasons.

| option | why not |
|---|---|
| No budget | At 40,000 hosts a failed search looks at each several times. 5,000 such seats would hold the planner's lock for many seconds in each round |
| Back off a seat for which no host exists | It misses the seats that wait for a host that exists and always says that it is busy. And a host that joins is not used until the back-off ends |
| Each round resumes where the last one ended | In a storm, the hosts that come free go to whatever lies at the cursor, and not to the groups nearest to loss. An empty disk would get two shelves in each pass over all the stuck seats |
| Three budgets, and each miss remembers a busy host | Chosen |

## The design
`planner/misses.go` has the rules. A need that has never missed, or has changed, is searched from a budget that old misses cannot touch.
One that waits for a busy host is searched in each round while that budget lasts, as all were before, and beyond it as soon as that one host is idle. The rest are searched once in a sweep.
While no budget runs out, every need is searched in every round, so small swarms behave as they did.

To find that a shelf fits nowhere must be cheap too, or 5,000 new ones among 40,000 hosts would take a round each. After the first such shelf a round sorts its hosts by room, and looks only at those that have the bytes.

## Measurements
Rounds of the real planner until all of the other shelves have a host, with every move ending before the next round (`TestSeatsThatFitNowhereHoldUpNoOthers`):

| hosts | seats that fit nowhere | other shelves | alone | behind them, before | behind them, now, at most |
|---|---|---|---|---|---|
| 24 | 3,000 | 40, of an empty disk | 20 | not in 24 | 24 |
| 1,000 | 100 | 5,000 | 3 | not in 4 | 4 |
| 40,000 | 5,000 | 5,000 | 1 | not in 7 | 7 |

`drill model --targets-storm --hard-disks --seed 77`, with no such seats, healed in 0.79 of the deadline before and 0.78 after. The whole model took 47 s of processor before and 73 s after, in one run each on a busy machine.
That is probably the two further budgets, which a storm's last idle hosts use up in most rounds. It was not profiled then.

**Won back later,** with the same choices by the planner. A profile showed that each search looked up all 24 seats of its group in the histories, up to three times, and copied each host that it looked at. The planner now keeps its moves by group, and looks at hosts in place.
Under the profiler the first took the model from 83 to 59 s, together with a cheaper comparison in the queue's sort and fewer collections, and the second to 54. In three runs each, in turn, it went from 67, 69 and 80 s to 45, 44 and 45. The code from before the three budgets took 49 s beside them.

## What is left
- A seat that is passed over is not looked at, so its clock takes no step until its turn in the sweep.
- The other queues and limits of a keeper have not been reviewed for the same fault.
