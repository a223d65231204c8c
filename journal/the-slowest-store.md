# The slowest store

- **Problem.** A store whose host went silent between taking its slot and proving it waited 30 s. A commit note waited 3 s for such a host.
- **Options.** [Four were weighed before](stores-pass-over-silent-hosts.md#what-is-left), and none built, since each costs a spare copy, a seat or a round trip.
- **Choice.** End the wait after missed pings, and pay the spare copy (`api/round.go`).

## The rule
The keeper's proofs, the client's challenges and the commit notes are each a *round* of calls to a group. Once only a quarter of its hosts are awaited, those are pinged.
The round ends when all of them have been silent for its patience, and another host then answers a ping. A host that is slow, but answers pings, is waited for as before.

- The patience is a second, and the time that sending again would take on 100 Mbit/s. So a large shared file is not thrown away for a short break. A file with a group of its own sends one slot again.
- A commit note that enough hosts have saved has no patience, since giving up costs nothing. Nor has a keeper that proves a duplicate, if the client has already waited for that host.
- After two spare copies, or three hosts given up, a store is patient again, and says so in its offer. Otherwise hosts on bad links could keep it from ever ending.
- Nothing is recorded against the host, and it keeps its seats.

The keeper and the client each watch their own round, since a host may be cut off from only one of them.

## Figures
On fake time, with a host cut off at each step, a store ends within 3 s, or 5 if only the client is cut off from it. It leaves at most one spare copy.

`drill peak --cases hosts,leader,follower --round-trip 60ms --size 8KiB` pauses a node for 12 s under 16 writers. These are the slowest of three pauses each (two before), on four cores:

| paused | store: before; after | S3 PUT: before; after |
|---|---|---|
| a host | 2.6; 2.3 s | 4.7; 1.2 s |
| etcd's leader | 3.3; 3.2 s | 4.6; 3.6 s |
| another keeper | not run; 2.7 s | not run; 2.3 s |

With one plain keeper, no delay, and stores that arrive at random, as in the study that had found PUTs of 9.3 s, the slowest PUT of four pauses of the leader took 3.5 s. We did not trace those 9.3 s.
With three plain keepers at 60 ms the slowest call took 4.7 to 5.1 s, which is at the bar.

So few pauses did not catch a store at its proof before the change. The PUTs gained mostly by [waiting for one version, not two](fewer-round-trips.md). With the leader paused, the election takes 1.5 to 3 s of the wait.
