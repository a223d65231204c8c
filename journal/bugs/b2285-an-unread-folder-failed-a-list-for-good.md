# B2285: a folder that once could not be read fails a list that is written through a pipe, until its line is deleted

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients made a folder unreadable for one `put --json d >> list`. The next run stored all of it, but `get --list` still exited 1, and advised storing it again (P125).

## Cause
The failure has the path `sub/.`, and only a later line with the same path cleared a failure. The same went for an argument that was missing for one run.

## Fix
When the output is appended to a file that has lines already, a line of JSON for a file in a folder has `folder`, a hash of the argument's absolute path. The failure has `unread`, which is that and the start of the paths that it stands for. A later line that falls under it clears it.
To go by paths alone needs no new field, but another folder's `sub/` would then clear it, and `get` would exit 0 with files missing.
A first version gave every line the field, which broke a script test that matches a whole line. The failure's line must still be deleted if 0.1.0 wrote it, if the list is written through a pipe, or if the folder is empty, has moved, or has a name that is not UTF-8.

## Tests
`TestAFolderThatCouldNotBeReadFailsAListUntilItIsStored` in `internal/app/bulk`.
Expected failures there: `TestAListThatIsWrittenThroughAPipeClearsAFoldersFailure`, and `TestAFolderThatTurnsOutToBeEmptyClearsItsFailure`, as for `lost+found`.
An empty folder would need a line of its own, and 0.1.0 refuses a line that has neither an ID nor an error. That has not been tried.
