# B14: one wrong record made a group unreadable for good, with all its hosts sound

Status: fixed.

## How it showed
- One bit of a list's hash was flipped in the etcd database of one stopped member of three. It founded the next cluster, and both sound copies were overwritten.
- A keeper was restored from before a packing list grew, without its index. Every shelf had the longer list, which the keeper refused.

The group's files could not be read, proved or repaired until every keeper's disk was erased.

## Cause
Values in etcd had no checksum. A record that did not decode kept its key, so the shelves could not bring the group back, and a record
that named a list took no other.

## Fix
- Every value ends in a CRC-32C of its key and itself (`catalog/keys.go`). A member checks them all before it starts from a disk or takes a copy. A damaged
  database counts as empty, so the member copies a sound one, or the catalog is recovered from the shelves.
- A keeper that is given a damaged record by a running etcd denies no file, and begins a recovery scan. A group's record is then written anew from its shelves.
- A list under a current keeper's seal replaces one that no keeper or shelf in reach can produce, if it has at least as many files (`learnList`).

## Cost
Four bytes a record, and a catalog from before this change counts as damaged. A lone member with one flipped bit loses its bans and usage, as with any damaged disk.
Damage to another kind of record while etcd runs is only logged, and lasts until that member restarts.

## Tests
`keeper/tests/recovery/damaged_catalog_test.go`, `keeper/tests/realtime/etcd_test.go`. The first runs real etcd.

## Attacked
A second model undid each of the three parts, and saw its test fail. The first case, run again on real processes, held.
