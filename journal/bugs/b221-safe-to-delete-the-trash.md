# B221: after a lost catalog, `host leave` called a host safe to delete whose trash had a file's last slots

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. Four hosts handed their shelves over and were stopped. Their successors died, and the catalog was lost. `host leave` then said of each of the four:
"the swarm needs nothing that this host has. You may delete" it. Once they were started, the file was read from their trash. With the catalog kept, the command said to keep them running. That breaks P42.

## Cause
A host that the keepers do not know was safe if it had no shelves, whatever lay in its trash. And a keeper passed over a shelf in the trash whose group it did not know, even before that host's inventory.

## Fix
Trash is safe to delete only on the word of keepers that have seen it. An unknown host must have none (`volunteer/report.go`), and a shelf of an unknown group is needed until the host's inventory has been taken (`report/account.go`).

## Cost
The owner of a host that the keepers have forgotten, and that has trash, is told to start it once more.

## Tests
`TestWhatTheOwnerIsTold`, in `internal/app/volunteer`, and `TestAHostsTrashIsNeededUntilItHasBeenShown`, in `internal/keeper/tests/trash`.

## Attacked
By a model that wrote none of the fix, on real processes. With a backup of the catalog from before the store, the hosts were told to keep running, and were safe once the file was repaired. With one from during the store, or after a strike, they were called safe too soon: [B280](b280-the-trash-and-a-backup.md) and [B281](b281-struck-out-and-in-the-trash.md).
