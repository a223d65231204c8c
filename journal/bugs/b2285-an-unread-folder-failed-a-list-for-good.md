# B2285: a folder that `put` once could not find or read fails a list for as long as it has no file at all

Status: limit.

## How it showed
A model that tested the clients made a folder unreadable for one `put --json d >> list`. The next run stored all of it, but `get --list` still exited 1, and advised storing it again (P125).

## Cause
The failure has the path `sub/.`, and only a later line with the same path cleared a failure. The same went for an argument that was missing for one run.

## Fix
A line of JSON for a file in a folder has `folder`, a hash of the argument's absolute path. The failure has `unread`, which is that and the start of the paths that it stands for. A later line that falls under it clears it.
To go by paths alone needs no new field, but another folder's `sub/` would then clear it, and `get` would exit 0 with files missing.
At first only output that was appended to a file had the field, so a pipe kept the failure. Now every such line has it.

An empty subfolder, such as `lost+found`, has no line. So the last line of a run that could list all of an argument has `last`, which clears all of that argument's earlier failures to list.
That also mends a subfolder that was deleted, or whose name is not UTF-8. A run that is killed has no such line, and clears only the folders of which it stored a file.

## What is left
An argument with no file at all has no line to carry `last`. Its failure stays until it has a file, or the line is deleted. So does that of an argument that has moved, since nothing shows that it is the same.
A closing line for each run would mend the first. We chose against it: scripts take each line without a `code` for a file, and a job that runs `put --remove` finds its folder empty most of the time. An empty folder that was missing before is also what a disk that is not mounted looks like.

## The argument for a limit
A folder that was missing and is now empty may be a mount point without its disk, and one that has moved may be another folder. To clear either failure would let `get --list` exit 0 with files missing.

A model that did not write this argument tried to break it, by reading. It holds.

## Tests
`unread_test.go` in `internal/app/bulk`, where `TestAFolderThatWasMissingAndIsEmptyClearsItsFailure` is expected to fail. `e2e/testdata/files.txtar` matches a whole line, and now has the new fields.
