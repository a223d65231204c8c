# B201: `stat` called a whole file lost, because another on its shelves was damaged

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, and wrote none of the code. On real processes, one file of a group was overwritten on over n−k of its hosts.
`stat` then said `lost` of the group's other files, while `verify` proved all n of their slots (P25). That lasted until enough of the shelves had been rebuilt.

## Cause
The catalog records a failed shelf as lost, and not which of its slots failed. `stat` counted that against every file on it.

## Fix
Before a file is called lost, the keeper challenges its slots on the lost shelves whose hosts answer (`lookup/stat.go`). One that passes is `suspect`, so the file is
`unavailable` until it has k slots that are held. It is not `held`, since a host that has lost its shelf for failing its readers passes proofs too.

## Cost
A `stat` of such a file makes up to n calls more, and waits a quarter of a call's timeout at most. A host that is slower than that still has its slot shown as lost.

## Tests
`TestAFileIsNotLostForTheDamageOfAnotherOnItsShelves` in `internal/keeper/tests/reads`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, one of three files was overwritten on three of its four hosts. In two runs it ended as `lost`, and its neighbours, one of them empty, were never called so.
Their hosts repaired the shelves within moments, so these runs may not have reached the new challenge.
