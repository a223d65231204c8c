# B472: unsealed trash was not brought back if repair moved its seat first

Status: fixed.

## How it showed
Found by a model that tested the fix to [B380](b380-trash-of-a-group-that-a-backup-lists.md), in a test that holds back two hosts' inventories. It did not show in three runs on real processes.
A backup listed some of a group's files, and had its seats on hosts that had since moved their unsealed shelves to the trash. Repair read the listed files from there and moved the seats. The other files were then `not_found`. That breaks P16.

## Cause
A move records the old shelf as a spare. An inventory takes a recorded spare in the trash for one that it has already brought back.

## Fix
A move records the spare only if its host has shown its shelves in this generation (`repair/move.go`).

## Cost
On a host that has not, the old shelf becomes a source only at its inventory, which is already due.

## Tests
`TestUnsealedTrashComesBackThoughItsSeatsHaveMovedFirst` in `keeper/tests/trash`.

## Attacked
Only by its author. In one run on real processes with 30 kills of the hosts and the keeper, every file was repaired.
