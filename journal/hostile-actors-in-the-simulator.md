# Hostile actors in the simulator

The drill's liars lied only in proofs and reads, yet the worst faults that readers found came from other messages. We could write
one lie for each message, or change any message at random. We do both: a seeded tactic for every call, and a dozen written lies
where chance would not hit. The first 150 seeds found two bugs in the product.

## How a league lies
A league's seed gives each call one tactic and one rate, and its members keep to them. A lie that is drawn afresh each time does
little: the next try gets the truth. The tactics are to change one field of the true reply, to replay an earlier reply, to pretend,
to refuse, to do the work and deny it, and to hang. The change goes by reflection, so a new field is covered with no more work.
A new call needs one line in `liar.New`, which it needed anyway.

A league that lies in all calls is soon gone or banned, and tells few of its other lies. So `league-any` lies in a third of the
calls, and the other kinds in those of one part.

The first leagues took as many hosts as they liked. With fewer than n honest hosts left the repair clock stands still, so little
was judged, and stores that could never succeed were tried over and over: one seed got through 37 simulated minutes in 70 s of processor.
A league now stops growing while n+1 hosts are untouched.

## The stolen key
The admin adds a keeper that never runs, and the thief has its key. That takes nothing but the product's own calls. The thief asks
hosts for their shelves, and signs false lists, labels, rebuilds, drops, tickets and copies; a sixth have one more field changed,
and a sixth are replays. A third of the thieves sign with the highest numbers that there are. Once a host shows the set that removes
the key, each further order must be refused.

Those highest numbers found a bug. A catalog that meets an unknown mark begins a generation above it, and above the highest there is
none: the number wrapped to zero, and did so again at every later generation. Hosts then refused every mend in place as older than
the label that they had. A catalog now absorbs such a mark, but does not go above one that is over 65,536 generations ahead.
(That bound was [later tied to the signed set](getting-round-the-hosts-guards.md#a-second-reading).)
Refusing the mark outright would have let it hide a true one, since a host remembers only its highest.

## A second host beside a late rebuild
A keeper gives a rebuild that reports progress half the deadline, because slow sources may be the cause. Two liars in turn kept a
shelf of 4 KiB waiting for 30 minutes.

| option | why not, or why |
|---|---|
| check the progress by a challenge | a liar can do the work, and never say that it is done |
| a shorter wait | an honest host with slow sources would be given up again and again. A liar could still use up a grace on the order, and another on its first proof |
| **start another host beside it** | nothing is thrown away, and it does not matter at which step the first is stuck |

A move is late after two moves' time, or the time of its bytes at a twelfth of a typical link if that is longer. No second host
begins in a storm, or while the group has only k quick sources, since it would slow the first. There a liar still has its half deadline.
The first two options were rejected by reasoning, and not run.
