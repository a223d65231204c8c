# Keepers gossip through etcd when their calls fail

## The problem
Hosts and groups are shared out among the keepers that have a session in etcd. But news of hosts, the gossip, went by direct calls, with at most one relay.
A keeper could so own a group and know nothing of the only host that had room for its repair. It also took the proofs that it had not heard of for overdue.

Each fix added a rule for which part of a split should give up its work, and each rule left a shape of split open: B691, B700, B772, B773, B776. A part that had given up still answered `stat`, wrongly (B775).

## The rule
All keepers that share the work hear each other. A keeper whose call for gossip fails writes its request to etcd, under its lease, once a beat. The other keeper writes one answer for all who ask.
We call such a message a *post* (`members/posts.go`, `catalog/posts.go`). Posts are signed, since any keeper can write any key. No keeper gives up its work because of a split, and `status` names the broken links from the requests.

## Options
| option | result |
|---|---|
| More rules for who gives up | Tried for B773. A keeper that could make no calls at all made the only sound one give up |
| Keepers pass on each other's gossip | Not built. It needs a chain of working links, and there may be none |
| Always gossip through etcd | Not built. At the target it would write 0.8 MB/s to every member, for ever |
| A keeper posts its gossip, unasked, whenever another has not fetched it | Built as a trial, and it ended the three bugs. But the death of a keeper made all others post until its lease ran out. A keeper that had just started missed the ages of losses. And a reader could not tell how old a post was, so an old one would make old proofs seem fresh |
| Post the request, and then the answer | Chosen. It is the direct call by another path, so a keeper that has just started gets all that it asks for. A dead keeper draws only requests. The answer repeats the time of the request, which dates it by the asker's own clock |

## Size
A host's status takes 102 bytes, so the gossip of 40,000 hosts is 4.1 MB a round: 1.36 MB for each of 3 keepers, or 132 KB for each of 32. Hosts that are rebuilding add to that, and etcd takes no request of over 1.5 MiB. So a post is written in parts.

etcd keeps its last 5,000 to 15,000 writes in memory, whatever their size, so the parts must be small. `BenchmarkPostTheTargetsGossip` in `keeper/catalog` ran 120 rounds, which is ten minutes of a total split.
It had three real members and three keepers in one process, on four cores of a busy machine, over loopback. Each row is one run, with no compaction.

| size of a part | time for a round | heap for each member | database |
|---|---|---|---|
| the whole post | 43 ms | 515 MiB, which is all that was written | 536 MiB |
| 8 KiB (chosen) | 87 ms | 71 MiB | 585 MiB |

A round is due every 5 s, so a total split at the target costs 100 writes and 0.8 MB a second. etcd keeps five to ten minutes of history at the default deadline, so 585 MiB is about the most that this takes: 7% of the quota.

With a deadline of a day, etcd keeps four hours, and a post every beat would make 12 GB. So each keeper waits after a post in proportion to its size, such that all together write at most 512 MiB in one such period.
At the default deadline that slows them only beyond 220 bytes a host.

## What it gains
`TestAShelfIsRebuiltHoweverTheKeepersAreSplit` kills a holder under nine splits, and the repair meets its deadline in all. With the old rules removed and no posts, it missed the deadline in seven, in one run.

On real processes, with all calls among three keepers dropped for 145 s at a deadline of 60 s, ten hosts were silenced or damaged, and the slowest repair took 13 s.
That run broke P13 in 428 of 16,390 cases: `stat` gave as `last_proof` an old proof that the answering keeper had checked itself, as it could not ask for the newer ones. It now gives the later of that and the earliest that gossip allows. The same seed and one more then kept every promise.

The first version started its task at every tick, even with nothing to post. The end of a task wakes the keeper, so an idle keeper then ticked four times a second. It showed only because the test of B744, which depends on timing, stopped failing.

## What it does not do
- Only gossip goes through etcd. A keeper that cannot be called is no prober for the others, and `stat` may show an earlier `last_proof` for its hosts' slots.
- A keeper whose port is closed now keeps its hosts and groups. Clients that try it go on to another.
- News through etcd is up to two beats older. A link that drops packets is noticed only when the call times out, after four beats.
- Nothing is posted while etcd is at its quota, when nothing is repaired either.
- Hosts that no working keeper reaches are another matter (B774, B320).
