# B33: one sick member of three stopped all stores and repairs

Status: fixed.

## How it showed
No store was taken for two deadlines, though two members were sound, in three ways:
1. One member's disk hung, and the other keepers' clients were connected to its etcd.
2. The same, and another member restarted. Both sound members then tried for ever to copy from the hung one.
3. All restarted, and one could be called but could not call. The others waited for ever for it to found the cluster.

## Cause
Members and clients went by what a member said. One whose disk hangs still names a leader, and still answers from its database.
One that cannot call out still says that it is idle and has the best log.

## Fix
- A member that keeps another waiting for three founding waits, while its status stays the same, is taken for silent for the next nine
  (`quorum/stalls.go`). That is as safe as a partition. The limit doubles with each copy that is given up, so a large database still gets through.
- A member's keeper already moved to its own etcd. Now every keeper also hangs up on another's member that cannot answer a linearizable read in five seconds.

## Cost
The sound members take about three minutes to go on, at the default deadline. If the sick member had the only current disk, the catalog
goes back in time, as it would if that member were down. A keeper that uses another's member makes one more read every few seconds.

## Tests
`internal/keeper/catalog/quorum/sick_test.go`, on real etcd.

## Attacked
A second model ran the three first cases again, which held, and undid the rule for stalled members to see the test of a member that cannot call out fail. Nothing else was tried.
