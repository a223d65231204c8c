# B2000: `put --name` put a small file's old bytes over newer ones

Status: fixed.

## How it showed
A model that tested names found it on real processes. One run read a small file. The file was rewritten, and a second run stored and removed it. The first then acknowledged the old bytes (P114, P174).

## Cause
A small file is checked as it is read, and may then wait seconds for its version.

## Fix
At each try of the version, a file fails if it has changed and its key has been given other bytes since the run began. So does one that is gone, or has its first bytes again, as a second model showed. The others are stored.
To fail every file that has changed since it was read would never store one that is rewritten every few seconds.

## Tests
`TestAFileThatWaitedForItsVersionDoesNotUndoItsLaterBytes` in `internal/keeper/tests/names`.
