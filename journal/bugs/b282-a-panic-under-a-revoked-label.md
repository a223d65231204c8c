# B282: an inventory panicked on a shelf with a revoked label

Status: fixed.

## How it showed
Found by a model that attacked the fixes of the admin's tools, and wrote none of them. On real processes, hosts whose shelves had a revoked keeper's labels were killed while they showed them, or had over 32,768 such files.
The keeper recovered from 81 and 386 panics, and `status` warned of a bug in Holdfast.

## Cause
Since [B250](b250-revoked-while-hosts-were-away.md) a shelf is compared with the lists though its group has no record. If that failed, the record's ID was read all the same.

## Fix
The ID is taken from the shelf (`compare` in `recovery/unlisted.go`).

## Cost
None.

## Tests
`TestAShelfOfAGroupWithNoRecordThatIsNotDescribedFailsTheInventory` in `recovery`.

## Attacked
By a model that wrote none of the fix, on real processes. After a lost catalog, four hosts with revoked labels were killed and started 60 times as they showed their shelves, in two runs. No keeper panicked, and every file was read.
