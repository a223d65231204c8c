# B305: a keeper with a full disk threw away each list that it fetched

Status: fixed.

## How it showed
Found on real processes, by the model that finished B300's fix. One member of three was down while 40 files were stored, and came back with a full disk. It had a session for 20 seconds, and the other two were then killed.
All 40 files were `unavailable`, with every host running (P3, P29). With room on the disk, all were read.

## Cause
B300's fix kept only the lists that were in memory already. One that came from a shelf, and that the index refused, was dropped and fetched again.

## Fix
It is kept in memory in the same way (`Catalog.AddList`).

## Cost
The memory of B300, under the same limit.

## Tests
`TestAKeeperWithAFullDiskKeepsAListThatItHasFetched` in `keeper/catalog` fails without the fix. With it, the first case read all 40 files.

## Attacked
A model that wrote none of the fix brought a member back with a full disk, on real processes, after 60 small and large stores, and made 20 more. With the other two killed it served all 80 files:
while full, once it had room, and after a restart by itself. The limit on memory was not reached.
