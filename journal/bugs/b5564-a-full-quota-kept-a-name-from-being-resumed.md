# B5564: after a lost catalog, an operator with a full quota could not resume its names

Status: fixed.

## How it showed
A model that tested the clients got exit 6 from `name resume`, on real processes. The latest version could then not be read, and the bucket stayed 503 (P601).

## Cause
A resume is a version, and was charged to the quota alone.

## Fix
One that is denied is made again from the 16 MiB that removals have, with no new nodes. Keepers allow that for any version but a name's first, where they asked for a head.
What must store files still needs quota: `name mend`, and a resume from a version whose own write was cut off.

## Tests
`TestANameIsResumedBeyondTheQuota` in `internal/keeper/tests/names`.
