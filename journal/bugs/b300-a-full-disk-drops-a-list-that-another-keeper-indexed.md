# B300: a keeper with a full disk forgot the files whose lists another keeper had indexed

Status: fixed.

## How it showed
Found by a model that tested [B230](b230-a-full-disk-forgets-a-saved-file.md)'s fix, on real processes. One member of three had a full disk while 40 files were stored and their groups indexed.
The other two were then killed. All 40 files were `unavailable`, with every host running (P3, P29). With room on the disk, all were read.

## Cause
A keeper dropped a group's entries from memory, and from its saved catalog, as soon as the group was marked as indexed, even if its own index had refused the list.
B26's and B230's fixes covered only the keeper that does the marking.

## Fix
Entries stay in memory until the index has their list, also when the catalog is loaded afresh (`catalog/mirror.go`). Each flush offers them to the index again, and saves nothing until it has taken them.

## Cost
Up to 262,144 such files stay in memory, in about 100 MiB. Beyond that they are dropped as before, and fetched from the shelves once there is room.
A keeper that is restarted on a full disk, and finds no quorum, still knows only what it had saved ([B51](b51-nothing-without-keepers.md)).

## Tests
`TestAKeeperWithAFullDiskKeepsAListThatAnotherHasIndexed` in `keeper/catalog` fails without the fix. With it, the first case read all 40 files.

## Attacked
The model that finished this fix then had the keeper miss the stores, and found B305.

A second model filled one member's disk of three, stored 100 files, restarted the other two in between, and then killed them. All 110 files were read from that member: while it was full, once it had room, and after it was killed and restarted alone.
