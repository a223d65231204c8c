# B5741: a client that is paused while it saves a mark can overwrite another's later one, and so hide that the keepers have gone back to a backup

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested the clients' marks ran 12 writers and 4 readers on one config, as real processes. The highest revision in `.marks` went back once and twice, in two runs of 50 s.
No wrong answer was shown, but a client that has lost its mark does not notice keepers that have gone back to a backup ([B55](b55-the-admins-word.md)).

## Cause
`Jar.save` loaded, merged and wrote with no lock between processes. If the one that was overwritten had exited, its mark was gone until a later store or read.

## Fix
A save holds an advisory lock from the load to the write. The same script then saw the mark go back in none of 1,831 states, in one run.
The lock also keeps a rename from coming between the check of the file's size and its overwriting.
It is on the config, since a save may replace the marks' file, and a new file could not be made in a read-only folder.

## Cost
One more open for each save. A save waits for at most 250 ms, and then goes on, so that a paused process stops no other. Each save takes that long while one is paused with the lock.

## What is left
A process that is paused for longer can still overwrite a later mark when it wakes. So can any where the file system refuses the lock, as NFS may for a file that is open only for reading.
The loss lasts until the next store or read, and matters only if keepers and witnesses all go back to backups meanwhile. A file of marks for each process would need no lock, and was not built.

## Tests
In `internal/client/marks`, `TestASlowSaveDoesNotOverwriteALaterMark` fails without the lock. `TestAProcessThatIsPausedInASaveHoldsUpNoCallForLong` has the bound.
`TestAProcessThatWakesInASaveKeepsALaterMark` is expected to fail.
