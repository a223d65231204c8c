# B390: a read error that passed cost a lone member its catalog

Status: fixed.

## How it showed
Found by a model that tested B160's fix, on real processes. A lone member was restarted, and for three seconds `strace` made one kind of call on etcd's files fail with an I/O error: opening the database, reading it, or listing its folder.
Each time the member founded an empty catalog, and deleted the sound one. The files came back from the shelves. Bans and usage cannot, and `not_found` waited for the admin. With no error it kept its catalog.

## Cause
One failed reading counted as damage. The error does not tell the two apart: a bad sector gives the same one, and bbolt reports it as an invalid database.

## Fix
A member believes in damage only once it has lasted (`readDisk` in `quorum/node.go`). A lone member reads again for two founding waits, which is at most a minute.
One of several does so for a quarter of one, so that the others do not go on without it.

## Cost
A member whose data is damaged starts that much later. An error that lasts longer, while new files can be written, still counts as damage, since a keeper must start on a damaged disk (P76). See [B510](b510-a-lone-member-deleted-what-it-could-not-read.md).

## Tests
`TestALoneMemberKeepsItsDataThroughAReadErrorThatPasses` in `keeper/catalog/quorum` fails without the fix. With it, the member kept its catalog in all three first cases, and when reads of its log failed.

## Attacked
By another model, on real processes. A lone member met three seconds of errors in `mmap`, locks, `stat`, and listing and opening its log, and errors in every second or third read, listing, open or `stat`.
It was also stopped or killed while it read again. It kept its catalog each time. One of three members, with read errors that outlasted its wait, took the catalog from another. Every file was read. Errors that outlast a lone member's wait were not tried.
