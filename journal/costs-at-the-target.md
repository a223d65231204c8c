# Costs that show only at the target's counts

Small swarms hid six faults, B885 to B890. They were found by timing a keeper's parts with 40,000 hosts, the records of 28,000 more that had left,
a million made-up groups and 32 keepers. The lost catalog has [its own entry](writing-seats-together.md).

The machine was busy: the same code varied by up to a third between runs. Each swarm was run once.

## Views kept alive
A view takes 65 MB, and tasks captured it. A view could have been split into a small part for tasks and a large one, but nothing would have kept a
task from using the large one. Instead a test reads the source, and fails for a task that captures a view or one of its hosts. It found nine files, where
profiles had shown two. With pings open to 20 frozen hosts, 20 views stayed alive, and now at most two do.

The test goes by names, and does not see a function that takes a view, waits, and uses it again. Three that could wait for a slow host for long were
changed by hand. Stores, `stat` and writes to the catalog still keep theirs for the length of a call.

## Questions about trash
To ask less often would have let a shelf go by an older answer. So a host either asks once a grace, as before, or forgets all answers, which keeps
every shelf. It asks when a shelf has had its week, when its limit was lowered, or when its free room is under eight times its day-old trash. A host with room
so asks once for a shelf, and not 2,000 times. In a full swarm all still ask, at 133 handshakes a second for each keeper, but they hang up.

The server's rule is enough by itself: 300 callers that left their connections to a server with 100 places cut off all four of an operator's calls, and now none.
Always to close idle connections first would let one address's flood close everyone's. So an address with over a sixteenth of the places still evicts only itself.

## Long polls
A budget of their own for polls would need 4,750 more descriptors with 16 keepers, and the limit of 20,000 is spent. Progress in pings would reach the host's
keeper, and not the move's. So half of the budget may wait at hosts, and other moves ask once a beat. A third of those places are for rebuilds whose pace says
that they will end within the wait. At a fiftieth of that storm, six of six pings that took 7 s were ended, and now none is. No move ended over a beat late.
The effect on heal time was not measured.

## Status
Each keeper could count its own groups and gossip the sums. But a dead or late keeper's sums would be missing or old, and every figure would need a rule
for that. Every keeper has the whole catalog anyway. So it remembers the misplaced groups, and checks only those whose record or hosts have changed. A host that
leaves adds to no crowd, so a storm changes little. Losses are still counted afresh, from the groups of absent hosts alone.

| processor time | before | after |
|---|---|---|
| a report, calm | 7.9 s | 0.16 s |
| a report, with a twentieth of the hosts gone | 8.2 s | 0.7 to 0.9 s |
| its count of losses, timed alone | 2.5 s | 0.6 to 0.8 s |
| a check of all groups, at the start or when the limits change | in every report | 0.4 to 0.6 s |
| an overview: calm; in a storm | 7.6 s; 11.9 s | 0.45 s; 1.8 s |

This network was open. Stand-ins are looked for only in a group that a cheap test picks out, but a swarm in which most groups have one was not timed.

## Joins
A keeper now has a beat before the next is asked, and not 0.75 s. Slow or busy tries back off to a quarter of the grace, and so do joins that no ping follows.
The price is that a silent keeper delays a join by 5 s. Against eight keepers, on fake time, one host sent:

| the keepers | before | after |
|---|---|---|
| answer in 3 s | 5 joins | 1 |
| answer but never ping, in 20 minutes | 57 | at most 20 |
| never answer, in 20 minutes | 808 | at most 110 |

Enrolment also read every host's record under the catalog's lock, for 12 ms. It now reads only those that are gone, for 0.6 ms.

| real hosts, started at once, and eight keepers | before | after |
|---|---|---|
| 12,000 hosts with fixed addresses, all on four cores | 11,992 good after 138 s | all after 45 s |
| 6,000 hosts of `drill scale joins` on three cores, and all keepers on one | 1,449 good after 120 s | 5,885 |

**What failed.** The first version of that drill had 1,500 hosts in a process, started in one instant. With four cores for everything it never had more than 200 good
hosts, of 12,000 or of 40,000, even with these changes. A pack needed 7 s of processor, and had a quarter of a core or less, so its hosts probably timed out
in each other's run queue. That was not proved. Packs are now half the size, and start hosts as fast as their own run queue allows, which is a gentler rush.
Keepers ping a silent host over a new connection every beat, and that may keep such a collapse going. [A later entry](the-target-on-many-machines.md#joins) found what did.

A host also joins about once a deadline to confirm its addresses. By arithmetic that is 44 calls a second for all keepers together. It is called back only if its
record differs, as when one of its two addresses does not answer.

## Other work that grows with the swarm
| | before | after | by |
|---|---|---|---|
| the search for misplaced groups, every 90 s | 2.2 s, 1.4 GB | 1.0 s, 53 MB | counting a group's machines once |
| the same | 1.0 s | 0.7 s | scoring each keeper once for a group |
| a draw for a new group | 25 ms | 16 ms | sorting only the first 256 hosts, and rounding weights once |
| a count of the hosts, every 2.5 s | 330 to 430 ms | 295 to 325 ms | going by number, and copying no record; this is near the noise |
| gossip, each beat: calm; in a storm | 0.13 s; 0.3 s | the same | |

So these still follow the size of the swarm. The count and gossip take about a sixth of a core together. To end that, a view would have to share the rows that have
not changed, but every host's status changes every beat.
