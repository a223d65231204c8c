# B301: a full disk left a keeper's saved catalog with no hosts

Status: fixed.

## How it showed
Found by a model that tested B230's fix, and shown on real processes. One member of three was restarted on a full disk. All three were then killed, and that one was started again.
It named no hosts, so all ten files were `unavailable`, with every host running (P3, P29). It took a saved catalog that ended within 500 bytes of the end of a disk block.

## Cause
The saved catalog is a log, and was read up to its first damaged record, even in the middle of a flush. The flush after a load begins by clearing all but the groups, and then writes the rest again.
So one that was cut short left no older catalog, but one without its hosts or entries. A power cut could do the same.

## Fix
Each record says whether more of its flush follow, and only whole flushes are read (`catalog/saved.go`).

## Cost
The record has one more field, which an earlier program skips. A bad sector now costs the whole flush that it lies in, as well as all later ones.

## Tests
`TestAFlushThatIsCutShortChangesNothing` in `keeper/catalog` cuts a flush at every byte, and fails without the fix. With it, the first case read all ten files.

## Attacked
A second model cut 1, 300, 900 and 2,500 bytes off a saved catalog, and started its member alone each time. All 110 files were read. An earlier program read them from the new format too.
