# B2682: a file that is stored again after an old or lost catalog can get a second copy

Status: fixed.

## How it showed
In [the last check of ba470c3f](../the-last-check.md), on real processes, for 2 of 283 files that were stored twice (P26). The checker had excused the copies that were needed because a holder was away. The record was not kept.

A model that tested the core later repeated it in three runs of three. Once `status` counted all 96 files again after a lost catalog, they were stored again, and 67 to 83 got a second copy (P26, P110).

## Cause
A host with over about 32 shelves gets its seats back on their labels, as unproved. `seats.HoldAll` is false for such a seat, so `checkCopies` (`keeper/intake/duplicates.go`) passes over the copy with no challenge, and gives a ticket.
The first two cases may have had another cause.

## Fix
An unproved seat no longer rules a copy out. The keeper has all n slots of such a copy proved before it says that the file is stored, even if the client has asked it to skip that.
A store that comes before a holder has shown its shelves still makes a second copy, as when any holder is away ([B1522](b1522-unchanged-files-were-charged-again.md)).

## Cost
One round of proofs for such a store.

## Tests
`TestAFileWhoseSeatsAwaitTheirFirstProofsIsNotStoredAgain` in `internal/keeper/tests/recovery`. In one rerun on real processes, none of the 96 files got a second copy.
