# B2200: unchanged files kept `put --name` from reaching its new ones

Status: fixed.

## How it showed
A model that tested the fix of B1522, which caused it, found it on real processes. No release had it. That took `--rate` with a timeout, or one paused host (P111, P123).

## Cause
Each large file was verified by itself. That downloaded a stripe, and waited out a silent host.

## Fix
Its store proves it, as before. The keepers are asked first whether it lacks slots.

## Tests
`TestAnUnchangedLargeFileIsNotDownloaded` in `internal/keeper`.
