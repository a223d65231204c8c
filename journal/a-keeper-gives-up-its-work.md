# A keeper that cannot work gives its share to the others

A keeper's share of hosts and groups went with its session, and a session showed only that it could renew a lease. With a full disk, one keeper of four
kept its share and lost 12 of 60 files. Now a keeper rests when its own work has mostly failed for half a grace, or when it keeps restarting, and two keepers
time each silence. The same trial loses no file, and a keeper that restarts every 14 s no longer keeps dead hosts from being replaced.

## Who decides that a keeper is unfit
Only the last option was built; the others were rejected by reasoning.

| | against it |
|---|---|
| it exits at the first error | a lone keeper would stop answering look-ups too, and a supervisor turns it into one that keeps restarting |
| the others vote it out when its hosts' proofs are overdue | hosts can make proofs overdue, so strangers could choose which keepers work |
| **it judges itself, by the share of time for which its own work fails** | a keeper that is wrong about itself keeps its work. Then only [the ages](watching-the-result.md) warn, and they name it |

There is one balance for all troubles (`judge.Fitness`). Failing time adds to it, and other time takes from it. At half a grace the keeper rests, and at zero it
wakes. Work fails when a test write beside the index fails or hangs, when the index refuses a list, when a call cannot get a socket, when most challenges and moves end for
want of a list or a write, when it is blind, when its ticks are late, or when it alone is a grace behind. A slow processor looks well once it rests, so after
a relapse the rest lasts a deadline. A keeper does not rest for lag unless all others are working and on time, or an overload would rest them one by one.

## A session must write
Making every renewal a write would tie a lease of 2 s to one fsync. So a session writes twice in a lease, and ends after two leases without success.
The quota is the exception. No keeper can write then, and one without a session pings and challenges nobody, so ending them all would also end the count of losses.

## A keeper that keeps restarting
It cannot keep a balance, so the catalog keeps the times of its last three sessions. With three in a deadline it is *unsteady*, and gets no work until one has lasted two graces.
Making every keeper wait after every start is simpler, but a rolling upgrade would then leave the last keeper with all the hosts. If most keepers are unsteady the
fault is the quorum's, and all work. I first counted every session, so two restarts of a lone member made the plain keeper beside it unsteady, and gave the member all
40,000 hosts of `drill scale catalog`. A session that ends because etcd has been founded anew no longer counts.

## The clock of a silence
The new keeper could be told how long the silence had lasted. But nobody listens while a dead keeper's lease runs out, which is 0.3 of a grace, and a host that came back just
then would have two short silences taken for one. So the two keepers that rank first for a silent host each time it with pings of their own, and go on whoever its keeper becomes.
Either may declare it gone, if its keeper says that witnesses miss it too. That is one more ping a beat for each silent host.

## Results
| | before | after |
|---|---|---|
| one keeper of four has a full disk; 6 hosts delete their shelves, and 12 leave | 73 slots missing after two deadlines; 12 of 60 files lost; no warning | none missing; all 60 whole; the warning names the keeper and its disk |
| one of three is down 7 s and up 7 s; 6 of 48 hosts die; deadline 60 s | repaired after 142 to 169 s | 70 slots left at 14 s, and none at 28 s; warned until it had run for two graces |

Then each thing that a keeper needs was broken in turn: 18 hosts, 3 of 9, a deadline of 30 s, with stores going on. At the same moment two hosts were killed and two deleted
their shelves. *Healed* is when every slot was on a disk again. These are single runs; with nothing broken it took 7 s.

| broken, at one keeper | keepers | healed | `status` gave the cause |
|---|---|---|---|
| index read-only | 1; 3 | 7 s; 8 s | at 3 s; 4 s |
| links to hosts cut | 1; 3 | **not until mended**; 7 s | at 5 s; 4 s |
| paused for 1 s in 1.1 | 1; 4 | **not until mended**; 7 s | at 3 s; 4 s |
| paused for 99% of the time | 3 | 9 s | no warning: the others did the work |
| etcd's client ports blocked | 3; 4 | 7 s; 7 s | no warning: the others did the work |
| open files limited to 8 | 1; 3 | **never**; 8 s | **no answer**; at 4 s |
| open files limited to 45, of about 117 in use | 1 | **never** | at 4 s |

Each keeper that survived took its work back, within 8 s of the mending where `status` showed it. At first a lone keeper with 45 descriptors could accept
no call, and `status` timed out. It now closes its idle connections while it is short.

## Not done
[A later review](breaking-what-a-keeper-needs.md) mended the second of these, and part of the first.
- A member that has no descriptors dies within half a minute, as etcd cannot purge its log. If it is the only keeper, `status` then exits with
  `unavailable`. With as few as 8 it does so from the start, and the cause is in the log alone.
- A keeper that has lost its session while others have theirs raises no warning, like one that is down. `status` counts one keeper fewer, and its `/readyz` fails.
- The timer of a stalled challenge starts again with a new keeper, though the question does not change. The age of the proof goes on.
- A keeper whose index refuses a list does not keep it in memory. If all keepers' indexes do, those groups wait, and `status` says why.
