# B1523: a killed `put --remove FILE` can leave the file under a hidden name, and then fails when it is run again

Status: fixed.

## How it showed
A model that tested the clients killed `put --remove`, and ran it again. The list gained paths such as `.holdfast-X.removing` (P111).

## Cause
A file is renamed for its last check, just before it is deleted. That name did not say what the file had been.

## Fix
The name now has the old one in it, and the next `put --remove` of the folder, or of anything in it, renames the file back. It is then proved, listed and removed as any other.
To delete such a file unread would be simpler, but it may have changed just before the kill. A name that is too long to fit goes into a hidden folder of its own.
The file is still stored under its hidden name if its own has been taken since, or if a full disk had no room for that folder. A `put` of `folder/*` is not given the hidden file, and only gives it its name back. Its bytes are stored and listed in each case.

## Cost
`put --remove FILE` lists the file's folder, once in a run.

## Tests
`TestRemoveFinishesWhatAKilledRunSetAside` and `TestRemoveFinishesANamedFileThatAKilledRunSetAside` in `internal/app/bulk`. A model that wrote none of the first fix found the second case.
