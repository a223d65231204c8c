# B1523: a killed `put --remove FILE` can leave the file under a hidden name, and then fails when it is run again

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients killed `put --remove`, and ran it again. The list gained paths such as `.holdfast-X.removing` (P111).

## Cause
A file is renamed for its last check, just before it is deleted. That name did not say what the file had been.

## Fix
The name now has the old one in it, and the next `put --remove` of the folder renames the file back. It is then proved, listed and removed as any other.
To delete such a file unread would be simpler, but it may have changed just before the kill. A name that is too long to fit goes into a hidden folder of its own.
The file is still stored under its hidden name if its own has been taken since, or if a full disk had no room for that folder. A `put` of `folder/*` is not given the hidden file, and leaves it. Its bytes are stored and listed in each case.

## Tests
`TestRemoveFinishesWhatAKilledRunSetAside` in `internal/app/bulk`.

## What is left
A model that wrote none of the fix reopened this. Only a `put` of the folder gives the name back. One that names the file fails, and the hidden file stays (P111). Its bytes have been stored. Run `put --remove` on the folder.
Expected failure: `TestRemoveFinishesANamedFileThatAKilledRunSetAside` in `internal/app/bulk`.
