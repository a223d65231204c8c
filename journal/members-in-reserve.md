# Members stay in reserve

## The problem
In [the storm of 40,000 hosts](the-target-on-many-machines.md) stores had a p99 of 52 s, and etcd's members had no processor to spare.
A later study loaded members on one machine. With the load in etcd's process, as 64 tasks, moves fell from 400 a second to 65, and a store's catalog calls took 17 s. With the same load in another process on the same core, they took 0.2 s.
So etcd was starved by Go's run queue, and was not full. The real run has no profile, so that is a likely cause and not a proved one.

## The rule
A keeper with a session is working, in reserve, or resting. A member is in reserve while as many plain keepers can work as there are members, and three at least. It then has no hosts, groups or stores, and callers try it last.
It still probes hosts for the others, and takes a host that only it can reach.

## Options
| | why not |
|---|---|
| Only leave members out of the working keepers, as the study's trial did | The code took each keeper that does not work for one that rests. Members would have been sent every silent host to probe, their misses would not have counted, and no overloaded keeper could have given up its work |
| No way back for members | A third plain keeper would cut a network of five to three, and a large one would lose five at the upgrade. Proofs could then stay behind for good |
| A setting | The admin cannot know which is right until a storm |

So a member that sees the others behind on proofs for a grace says in its session's record that it helps, and keeps its share until a day has passed without that.
A network that needs its members thus loses a grace or so of stores each day, and the log says to add keepers.

## Not measured
What this gains by itself. In [a storm of 24,000 hosts](where-the-keepers-time-goes.md) the members' run queues stayed short, but none was run without it. The simulator's keepers do not know which of them are members, so its seeds do not reach this rule.
With a trial patch that told them, and six or seven keepers, 30 of 30 fresh seeds passed.
