# Making `put --remove` safe

- **Problem.** `put --remove` could lose content IDs, or a writer's last bytes, and exit 0. A damaged list could restore the wrong thing.
- **Options.** Check where standard output goes, or have `put` open the list of stored files itself; go by a file's age, search for writers,
  or ask the kernel.
- **Choice.** `--remove` needs `--list`, and leaves alone a file that is young or that the kernel says has a writer.
- **Figure.** A test cuts a list at every byte, with and without a later line after the cut. No file is restored to a wrong path.

## How we knew
A newcomer ran `put --remove DIR > /dev/null`, and then a second run with `>` for `>>`. Both deleted files whose IDs were on no disk. A
program that held a file open and appended 2.5 s later lost those bytes. A list cut in a path restored `operators.md` as `opera`.

## The list
Checking that standard output is a file opened for appending would have refused pipes, and could not undo a `>` that the shell had already
obeyed. So `put` opens the list itself. It syncs each line before it deletes that file, checks that the list still has its name, and takes
no more lines after a failed write.

A list whose last line has no line break is refused, not corrected. Cutting that line off could destroy the only record of an ID, and ending
it would make a cut path look whole.

## Writers
| test | misses |
|---|---|
| read the file again and compare (all that we had) | a writer that writes after the check |
| a minimum age, a minute by default | a writer that holds the file open and pauses for longer |
| search `/proc` for descriptors | other users' processes, and other containers |
| a read lease, which Linux refuses or breaks if anyone has the file open for writing | a writer that closes the file between writes. Only the file's owner gets one |

We use the first two always, and the lease where it can be had, or else the search. macOS has only the first two. A program that opens the
file in the microseconds between the last check and the deletion still loses what it writes.

We first meant to wait until a young file had aged, so that a script could write a file and remove it at once. But a live file would then be
stored half written at every run, and the list would name its path again and again.

## One path, two files
A list can name two different files under one path. The older file used to be restored, with an error that named the newer. For a file that
changes, such as `checksums.txt`, the newer is wanted. But two folders stored into one list look just the same, and there neither may be
dropped. So the last is restored, and the others are errors unless `--latest` is given.
