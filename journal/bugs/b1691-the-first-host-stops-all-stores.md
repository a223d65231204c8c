# B1691: a host that joins a new network first, and stops before others join, holds up every store

Status: fixed.

## How it showed
A model that tested the [witnesses](../witnesses-of-each-write.md) found it on real processes, in 2 runs of 2. At 2 of 6, one host joined and was stopped, and nine more joined.
`put` was `unavailable` for as long as it was tried, three graces. P28 promises stores once n hosts have joined. Release 779d6422, which has no such witnesses, stored at once.

## Cause
By reading: `Tick` in `keeper/witness/renew.go` records a list of one as soon as a host answers, though the catalog is empty and not yet founded. A list changes only while a quorum of it answers.
That is the cause of [B1582](b1582-stores-wait-once-most-witnesses-are-gone.md), but here one host with no seat is enough.

## Fix
The first list waits until it would have n hosts, the catalog is founded, or a store needs it. From then on B1582 applies.

## Tests
`TestAHostThatJoinsFirstAndStopsHoldsUpNoStore` in `internal/keeper/tests/witnesses`.
