# B2200: unchanged files kept `put --name` from reaching its new ones

Status: fixed.

## How it showed
A model that tested the fix of B1522, which caused it, found it on real processes. No release had it. That took `--rate` with a timeout, or one paused host (P111, P123).

## Cause
Each large file was verified by itself. That downloaded a stripe, and waited out a silent host.

## Fix
Its store proves it, as before. The keepers are asked first whether it lacks slots.
It has since been proved by itself again, but with no stripe, and with no wait for a host that the keepers have missed ([B1522](b1522-unchanged-files-were-charged-again.md)).

## Tests
`TestAnUnchangedLargeFileIsNotDownloaded` in `internal/keeper/tests/names`.
