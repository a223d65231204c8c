# B110: a keeper that lost its session at etcd's quota stopped counting losses

Status: fixed.

## How it showed
`TestAtTheQuotaOfEtcdLossesAreCountedAndTheQuotaIsBlamed` failed twice on a starved machine. The one log that was kept has `lost the session`, then
`cannot begin a session` for the quota, and no session for the two minutes that the test waited.

## Cause
A session begins with a new lease and a write, and at its quota etcd refuses both. A keeper without a session challenges nobody.
A restart lifted the alarm, but if the packed database was still too large, the first write raised it again, and then no keeper could begin.

## Fix
- A keeper that can read etcd, is refused a session for the quota, and sees no other keeper with one, has a *read-only session* (`catalog/session.go`).
  It looks after all hosts and counts their losses, and its writes fail with the quota's error. That ends when it, or any other keeper, gets a real session.
- Each run of etcd has at least 1 GiB to spare, however large its database is, up to 16 GiB (`quorum/server.go`). So a restart always gives sessions, and room for repairs.

## Cost
While several keepers have read-only sessions, each challenges every host. A database can grow past the 8 GiB that etcd advises, by 1 GiB for each restart.
Nothing is stored or repaired at the quota, as before: `status` says so, and the admin restarts the members.

## Tests
`TestAtTheQuotaOfEtcdAKeeperThatLostItsSessionCountsLosses` and `TestAtTheQuotaOfEtcdEveryKeeperThatLostItsSessionCountsLosses` in `internal/keeper/tests/keepers`.
`TestACatalogThatIsTrulyFullGivesSessionsAfterARestart` in `keeper/catalog/quorum` fills a real etcd.

## Attacked
A model that wrote none of the fix read it, and found nothing. It was not run on real processes, which have no setting for a small quota.
Another raised etcd's alarm through its own port on real processes, with one member and with three, and paused the keepers for six seconds. The three lost their sessions. One host was then killed, and another's shelves deleted.
`status` counted over 20 lost slots and named the quota. After a restart all was repaired, and all 12 files passed `verify`. The database was not truly full.
