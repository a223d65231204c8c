# B817: etcd's quota alarm stopped repair until all members were restarted

Status: fixed.

## How it showed
Found by comparing our use of etcd with its manual. A test on real etcd then showed it: with a quota of 4 MiB, one key was rewritten until etcd said "no space", and no later write succeeded.

## Cause
etcd measures its quota against the size of its database file, which includes old revisions and free pages. It neither shrinks that file nor lifts its alarm by itself. We did both only when founding a cluster.

## Fix
Each member looks for the alarm once a beat (`quorum/space.go`). If less than a sixteenth of its quota is free, it compacts the history and rewrites its file.
A member that has room lifts the alarms of all members, because one that is down cannot lift its own. One that is still full raises its alarm again.

etcd may also apply a write and still answer "no space". The catalog already took that answer for an unknown outcome. `simetcd` now does so too, to every second write in the 100 ms after it becomes full.

## Cost
Writes fail from the alarm until the rewrite ends, and a member answers no client during its rewrite. It needs free disk for a second copy of the live keys. A keeper whose mirror is behind the compaction loads afresh.
The time that this takes at the real quota, 8 GiB, was not measured.

If the live keys themselves fill the quota, packing frees nothing, and the member logs that. A restart of all members then raises the quota by an eighth, as before. A million groups take a twentieth of it.

## Tests
`TestACatalogThatIsFullOfHistoryTakesWritesAgainWithoutARestart` and `TestTheAlarmOfAMemberThatIsDownIsLifted` in `catalog/quorum`, on real etcd.
`TestSomeWritesThatMeetTheQuotaAreAppliedThoughTheyFail` in `sim/simetcd`.
