# B5562: two restores into one folder both exited 0, and left a mix of two versions

Status: fixed.

## How it showed
A model that tested the clients ran `get --name --replace` as cron would, on real processes. One run was still fetching version 3 when the next found version 4. The folder ended with files of both (P15).

## Cause
A restore looked for left-over files once, and nothing kept another from writing after that.

## Fix
A restore locks a hidden file in its folder, one for each name, and removes it at the end. A second one waits for that. One into a folder above or below is `busy` instead, since the two could wait for each other.
To lock the folder itself would hang a script that runs the restore under `flock FOLDER`.

A model that tested this found that waiting restores ended in any order, and took the folder back. So one that has waited fails if a later version has been restored meanwhile (`TestARestoreThatHasWaitedDoesNotUndoALaterVersion`).

## What it costs
Restores of two prefixes of one name into one folder now take turns. One that is killed leaves the file, and the next removes it. A file system with no locks has no such guard.

## Tests
`TestTwoRestoresIntoOneFolderDoNotMixTheirVersions` in `internal/keeper/tests/names`.
