# B26: with a full disk a lone keeper acknowledged files that it then could not find

Status: fixed.

## How it showed
A lone keeper's disk was filled under a light load. It went on acknowledging stores, and then none of 63 files could be fetched.
Restarted, it neither served nor exited.

## Cause
etcd's files are allocated ahead, so commits still succeeded. A group's entries left etcd though the index could not take its list.
The start hung in Pebble, which retried a flush for ever.

## Fix
Two parts were mended earlier: a list enters the keeper's index before its entries leave etcd, and Pebble is gone.
What remained was that a file which was acknowledged on a full disk is only in etcd's log. etcd does not start on a full disk, so after a
restart that file could not be found until there was room. A keeper whose disk is full or failing now gives no ticket for a new file.

## Cost
A lone keeper refuses stores as `unavailable` while its disk is full. It finds that out within an eighth of a grace (38 s). A file that is
acknowledged in that time is safe, but is `unavailable` after a restart until the disk has room.

## Tests
`internal/keeper/tests/keepers/failing_disks_test.go`.

## Attacked
A second model ran the first case again, which held, and undid the fix to see its test fail. Nothing else was tried.
