# B1523: a killed `put --remove`, run again, stores a file whose name has over 209 bytes a second time, as `.removing`

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients killed `put --remove`, and ran it again. The list gained paths such as `.holdfast-X.removing` (P111).

## Cause
A file is renamed for its last check, just before it is deleted. That name did not say what the file had been.

## Fix
The name now has the old one in it, and the next `put --remove` of the folder renames the file back. It is then proved, listed and removed as any other.
To delete such a file unread would be simpler, but it may have changed just before the kill. If the old name is too long to fit, or has been taken, the file is still stored as it is.

## Tests
`TestRemoveFinishesWhatAKilledRunSetAside` in `internal/app/bulk`.
Its case of a long name is expected to fail. A `put` of `folder/*` does not see the hidden file, and leaves it. Its bytes are stored and listed in either case.
