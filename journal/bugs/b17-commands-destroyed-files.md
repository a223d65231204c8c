# B17: commands destroyed a user's file or key unasked

Status: fixed.

## How it showed
1. `get --list` into the folder that had been stored replaced a newer file, of which there was no other copy, and exited 0.
2. `init` replaced a `key.pem` that it could not decode, such as a TLS key. It also replaced a `recovery-key.pem`, `reader.toml` or `invitation.txt`.
3. `put --remove LINK/../blocks` stored and deleted the files of another folder. `get -o LINK/../x` likewise replaced a file in another folder.
4. `put --remove` deleted a file that had been opened or replaced after its last check, or whose paused writer the system did not show.

## Cause
1. A restore renamed its file over whatever had the name.
2. `init` refused only a key that it could load.
3. `filepath.Join` and `filepath.Dir` drop `LINK/..`, where the system follows the link first.
4. The file kept its name until it was deleted. On macOS, on a network file system, and for another user's file, "no writer seen" was taken for "no writer".

## Fix
1. A restore takes a name only if it is free, in one step (`disk.RenameNew`). Otherwise that file fails, unless `--replace` is given.
   It writes to no hidden part that has another name too.
2. `init` refuses a folder that has any file that it would write, and `config.SaveKey` never replaces one.
3. Paths are joined without being cleaned, and the system follows their links.
4. `remove` renames the file, checks it again, and only then deletes it. One that fails the check gets its name back. Where writers cannot be seen,
   a file is left alone unless the user has given `--min-age`, and so said how long a writer may pause.

## Cost
- A restore that is to mend rotten files needs `--replace`.
- On macOS, on network file systems and for other users' files, `--remove` needs `--min-age`.
- A crash between the rename and the deletion leaves a stored file under the name `.holdfast-*.removing`.
- On a file system without hard links, such as FAT, a restore looks for the name and then renames, so a file made in between is still replaced.

## Tests
`TestRestoreReplacesNothing`, `TestInitReplacesNoFile`, `TestAPathThroughALinkNamesWhatTheSystemSays`, `TestRemoveLeavesAFileThatIsReplacedAtAnyStep`,
`TestAnotherUsersWritersCannotBeRuledOut`, and `e2e/testdata/files.txtar`. The code for macOS and Windows is compiled, and not run.

## Attacked
A second model broke the fix in two ways, with processes, and both are mended (`bulk/parts_linux_test.go`). A restore that was killed as it named a file left its hidden part as a hard link,
through which a later restore overwrote that file's newer bytes; and `/proc/PID/root/DIR` was resolved to the `DIR` outside that container, where the files then went.
