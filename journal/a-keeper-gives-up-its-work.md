# A keeper that cannot work gives its share to the others

- **Problem.** A keeper kept its share of hosts and groups as long as it renewed its lease in etcd, even if it could do no work. With a full
  disk, one keeper of four kept its share, and 12 of 60 files were lost.
- **Options.** The keeper exits at its first error; the others vote it out; or it judges itself.
- **Choice.** A keeper *rests*, leaving its share to the others, when its own work has mostly failed for half a grace or when it keeps
  restarting. Two keepers time each host's silence.
- **Figure.** The same test loses no file, and a keeper that restarts every 14 s no longer keeps dead hosts from being replaced.

## Who decides that a keeper is unfit
Only the last option was built; the others were rejected by reasoning.

| | against it |
|---|---|
| it exits at the first error | a lone keeper would stop answering look-ups too, and a supervisor turns it into one that keeps restarting |
| the others vote it out when its hosts' proofs are overdue | hosts can make proofs overdue, so strangers could choose which keepers work |
| **it judges itself, by the share of time for which its own work fails** | a keeper that is wrong about itself keeps its work. Then only [the ages of the oldest proof and loss](watching-the-result.md) raise a warning, which names the keeper |

One counter covers every kind of failure. It rises while the keeper's work fails, and falls otherwise. When it reaches half a grace the
keeper rests, and at zero the keeper resumes work. Work fails when a test write beside the index fails or hangs, when the index refuses a
list, when a call cannot get a socket, when most challenges and moves end for want of a list or a write, when the keeper cannot reach its
hosts, when its ticks are late, or when it alone is a grace behind. A keeper that is short of processor looks healthy as soon as it rests,
so if it fails again the rest lasts a deadline. A keeper does not rest for lag unless all others are working and on time, or an overload
would make them all rest, one by one.

## A session must write
A session is a keeper's lease in etcd. Making every renewal a write would tie a lease of 2 s to one fsync. So a session writes twice in a
lease, and ends after two leases without success. The exception is when etcd has reached its storage quota. No keeper can write then, and a
keeper without a session pings and challenges nobody, so ending them all would also end the count of losses.

## A keeper that keeps restarting
Such a keeper loses its counter at each restart, so the catalog keeps the times of its last three sessions. With three in a deadline it is
*unsteady*, and gets no work until a session has lasted two graces. Making every keeper wait after every start is simpler, but a rolling
upgrade would then leave the last keeper with all the hosts. If most keepers are unsteady the fault must be in etcd's quorum, so all keepers
go on working. I first counted every session, so two restarts of etcd's only member made a second keeper, which was just its client,
unsteady, and gave the member all 40,000 hosts of `drill scale catalog`. A session that ends because etcd has been founded anew no longer
counts.

## Timing a host's silence across a change of keeper
The new keeper could be told how long the silence had lasted. But nobody listens while a dead keeper's lease runs out, which is 0.3 of a
grace, and a host that came back just then would have two short silences taken for one. So the two keepers that rank first for a silent host
each time it with pings of their own, and go on doing so even if the host's keeper changes. Either may declare the host gone, if the host's
own keeper reports that others cannot reach it either. That is one more ping a beat for each silent host.

## Results
| | before | after |
|---|---|---|
| one keeper of four has a full disk; 6 hosts delete their shelves, and 12 leave | 73 slots missing after two deadlines; 12 of 60 files lost; no warning | none missing; all 60 whole; the warning names the keeper and its disk |
| one of three is down 7 s and up 7 s; 6 of 48 hosts die; deadline 60 s | repaired after 142 to 169 s | 70 slots left at 14 s, and none at 28 s; warned until it had run for two graces |

Then each thing that a keeper needs was broken in turn: 18 hosts, 3 of 9, a deadline of 30 s, with stores going on. At the same moment two
hosts were killed and two deleted their shelves. *Healed* is when every slot was on a disk again. These are single runs; with nothing broken
it took 7 s.

| broken, at one keeper | keepers | healed | `status` gave the cause |
|---|---|---|---|
| index read-only | 1; 3 | 7 s; 8 s | at 3 s; 4 s |
| links to hosts cut | 1; 3 | **not until the break was undone**; 7 s | at 5 s; 4 s |
| paused for 1 s in 1.1 | 1; 4 | **not until the break was undone**; 7 s | at 3 s; 4 s |
| paused for 99% of the time | 3 | 9 s | no warning: the others did the work |
| etcd's client ports blocked | 3; 4 | 7 s; 7 s | no warning: the others did the work |
| open files limited to 8 | 1; 3 | **never**; 8 s | **no answer**; at 4 s |
| open files limited to 45, of about 117 in use | 1 | **never** | at 4 s |

Each keeper that survived took its work back, within 8 s of the break's end where `status` showed it. At first a lone keeper with 45
descriptors could accept no call, and `status` timed out. It now closes its idle connections while it is short.

## Not done
[A later review](breaking-what-a-keeper-needs.md) fixed the second of these, and part of the first.
- A member that has no descriptors dies within half a minute, as etcd cannot purge its log. If it is the only keeper, `status` then exits with
  `unavailable`. With as few as 8 it does so from the start, and the cause is in the log alone.
- A keeper that has lost its session while others have theirs raises no warning, like one that is down. `status` counts one keeper fewer,
  and its `/readyz` fails.
- The timer of a stalled challenge starts again with a new keeper, though the challenge stays the same. The age of the last proof is not reset.
- A keeper whose index refuses a list does not keep it in memory. If all keepers' indexes do, those groups wait, and `status` says why.
