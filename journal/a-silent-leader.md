# A silent leader is replaced in under a second

- **Problem.** With one keeper of three silent, a store's p99 was 3.0 to 3.4 s, and the aim was 3. No store ends while etcd has no leader, and raft waits 1.5 to 3 s before it elects one.
- **Options.** A shorter timer for raft; or an early election, on better evidence than raft has.
- **Choice.** The second (`quorum/succession.go`), and three smaller changes that a trace of every call showed.
- **Figure.** The new leader came 0.8 s after the fault, in the one run that was traced. [The results](figures-of-release-0.2.md#silent-machines) have the stores' times.

## What the trace showed
We had blamed the election. But the first slow run had none: both live keepers' offers stood still for 1.5 s. A keeper's etcd client kept whichever member it had first reached, so all could hang on one.
And the drill struck a keeper by its number in a new swarm for each seed, so it was chance whether any of three runs lost the leader. It now reads from the logs who leads.

| wait | change |
|---|---|
| a keeper's client took 1.5 to 1.9 s to leave another's silent member | It goes back to its own once that has a leader, between two calls |
| keepers refused offers meanwhile, and the client then spent 1.2 s more on the silent one | A transaction that an election kept from beginning is made again, for the time of one election |
| a client left a silent keeper after 1.2 s | The first `Hello` goes out after a third of the time. It still takes two that are missed, so 0.93 s |
| raft's timer | below |

These were not timed apart. Together, in three short runs on three cores, the slowest store went from 2.3 to 3.1 s to 1.6 to 2.0.

## The election
Raft's heartbeats wait for the leader's disk, so its timer must allow for the slowest sync. One of 500 ms was dropped on paper: a busy disk would then cause elections without end, and at 60 ms many votes would be split.

Instead each follower pings the leader with every heartbeat's interval. One stands for election early only if all of these hold:
- The ping is unanswered for 500 ms, and three times the slowest recent answer. So after an answer that took 500 ms, raft alone judges for a while. The wait stretches if the follower itself is short of processor.
- It has heard of no commit in the second half of that time.
- A majority says the same.
- The leader has not changed for a grace. So the most that this can add is one election in five minutes.

Members stand in turn, with the message by which a leader hands over. Raft's rules for the vote are untouched, so a wrong guess costs time and nothing else.
In six runs of 135 s, four of them on a machine that was starved enough to double some medians, the only elections were the two that the fault called for.

## What is left
A plain keeper has no member of its own, and still takes up to 1.9 s to leave a silent one. A second leader that is lost within five minutes takes raft's time.
