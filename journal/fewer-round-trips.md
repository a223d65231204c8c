# Fewer round trips for a small store

- **Problem.** A small store took 8 round trips at the keeper that leads etcd, and 10 at another. Each S3 PUT waited for two versions.
- **Choice.** Take out the trips that no promise needs in series. Leave out the early commit, which leaves more slots of failed stores on hosts.

## What we built
- **The read of etcd runs beside the upload** (`intake/catchup.go`), which saves one trip at the leader and two elsewhere. The commit waits for it before any proof. Only a ticket goes ahead, and only for a first try of small files that are new,
  at their own keeper, and a tenth below the quota. A duplicate and every lasting refusal wait for the read. So does every offer while an earlier read has failed or hangs.
- **The second keeper is asked beside the commit,** and looks for the copy every 10 ms, for a second at most. If it has not answered by the commit's reply, it is asked as before. Within 20 ms of the keeper this is skipped.
- **A ticket's files go to etcd in one write.** The first used to go alone, and the others waited for it.
- **A name's next version lingers** for a sixteenth of the last one's time, until as many writes wait as were under way. A lone writer never lingers.
- **A small batch stores its nodes without a turn,** if its queue has just made a version and met no other writer. If it loses the race, it pays for those nodes twice, once.
- **Plain keepers move to etcd's leader,** but only if a follower has added 20 ms to every read that they have timed, and at most once round the members in a term (`quorum/toleader.go`).
  Members in one place gain nothing by it, and the leader would serve every keeper's watch.

## Figures
`drill peak --cases trips --round-trip 60ms`, on four cores that also ran tests, in single runs.

| | a store of 1 kB, ms: at the leader; elsewhere | S3 PUTs a second, from 32 writers | their median, ms |
|---|---|---|---|
| before | 551; 672 | 18 | 1,531 |
| the first three, and [marks in place](marks-in-place.md) | 405; 466 | 27 | 996 |
| and the two for names | 413; 472 | 42 | 583 |

With `--plain 3`, where plain keepers take all stores, moving to the leader took a store from 575 to 471 ms, and PUTs from 36 to 42 a second.
When the leader is paused they must all find another member: the slowest call of three pauses took 5.1 s, against 4.7 s in four without. That was not tried with many keepers.

Six trips are 360 ms. The rest is four syncs in series, and 24 hosts' work on shared cores.

## What it costs
A key that another keeper revoked within the last round trip gets a ticket, and its commit is refused. Its hosts may keep those slots, as they would under a ticket from a moment earlier.
Likewise a keeper that has just lost its quorum gives tickets for half a second more.

## Not built
To drop `100 Continue` would save a trip for slots of over 60 KB, so for no small store. But a host that has no room refuses before it reads, and a body that is already on its way
crosses its full link in vain, and can turn the refusal into a reset, for which the client avoids the host. We did not measure that.
