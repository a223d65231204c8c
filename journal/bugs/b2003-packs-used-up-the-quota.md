# B2003: `put --name` used up a quota, and stored no file

Status: fixed.

## How it showed
A model that tested names found it on real processes. 120 files of 100 kB under a quota of 10 MB were all denied, and 9.9 MB was charged (P15).

## Cause
Packs were stored until one was refused, which left no room for their version.

## Fix
The first pack is offered alone, with the bytes that are to follow it, as a part is. If that is denied, `put` tries half as many files.
A version with several packs takes the time of one more store. A large file can still take the last of the quota before its version; it stays stored, and is free at the next run.

## Tests
`TestAPutIntoANameStoresWhatTheQuotaHasRoomFor` in `internal/keeper/tests/names`.
