# B110: a keeper that loses its session at etcd's quota stops counting losses

Status: open.

## How it showed
`TestAtTheQuotaOfEtcdLossesAreCountedAndTheQuotaIsBlamed` failed twice on a starved machine. The one log that was kept has `lost the session`, then
`cannot begin a session` for the quota, and no session for the two minutes that the test waited.

## Cause
A session begins with a new lease and a write, and at its quota etcd refuses both. Sessions that exist are renewed, but one that lapses is not replaced.
A keeper without a session challenges nobody. Its `status` says so, and blames the quota.

## What was tried
No fix. A session that has been reported dead must not come back, since others may have taken its work.

*Left to try:* let a keeper that can read etcd, but is refused a session for the quota, challenge hosts and count losses without one.

## Cost
None.

## Tests
Expected failure: `TestAtTheQuotaOfEtcdAKeeperThatLostItsSessionCountsLosses`, in `internal/keeper`.

## Known issue
While the keepers' catalog is at etcd's quota, a keeper that restarts, or is paused or cut off for longer than its session lasts, cannot get a new session. If that happens to all
keepers, new losses are not counted. `status` then warns that its figures are old, and names the quota. Restart all members, as the runbook says.
