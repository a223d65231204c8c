# B2199: with one host down, a piped `put --name` emptied its key and exited 0

Status: fixed.

## How it showed
A model that tested the fix of B1522, which caused it, found it on real processes. No release had it. Only the earlier version still had the bytes (P11, P15).

## Cause
A small stream with the bytes that its key had was put off for the repair, and then read again, at its end.

## Fix
A stream is never put off.

## Tests
`TestAPipedFileIsNotPutOffForARepair` in `internal/keeper/tests/names`.
