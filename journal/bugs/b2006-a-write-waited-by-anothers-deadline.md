# B2006: `Name.Apply` waited by another caller's deadline

Status: fixed.

## How it showed
A model that tested names found it on real processes. A call with ten minutes gave up after 9.5 s, and one with no deadline waited 36 s (P198).

## Cause
Both kinds shared one queue, and a version waits in only one way.

## Fix
Each kind has its own queue, and the two take turns as any writers do. A program that mixes them makes more versions.

## Tests
`TestAWriteWithNoDeadlineDoesNotWaitByAnothers` in `internal/keeper/tests/names`.
