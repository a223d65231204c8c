# B1434: a name whose latest version was lost could not be written again

Status: fixed.

## How it showed
Found by a model that tested names.

## Cause
A write must read the head, and a resume acted only on a lost catalog.

## Fix
A resume reads the whole listing, and passes over a version once the keepers call it or a node lost. While its hosts may only be restarting, the resume is `unavailable`.

## Tests
`TestANameWhoseLatestVersionIsLostCanBeResumed` in `internal/keeper/tests/names`.
