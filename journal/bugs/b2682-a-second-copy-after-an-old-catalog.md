# B2682: a file that is stored again after an old or lost catalog can get a second copy

Status: open. Effect: requests.

## How it showed
In [the last check of ba470c3f](../the-last-check.md), on real processes, for 2 of 283 files that were stored twice (P26). The checker had excused the copies that were needed because a holder was away. The record was not kept.

A model that tested the core later repeated it in three runs of three. Once `status` counted all 96 files again after a lost catalog, they were stored again, and 67 to 83 got a second copy (P26, P110).

## Cause
A host with over about 32 shelves gets its seats back on their labels, as unproved. `seats.HoldAll` is false for such a seat, so `checkCopies` (`keeper/intake/duplicates.go`) passes over the copy with no challenge, and gives a ticket.
The first two cases may have had another cause. To let an unproved seat pass, and always prove such a copy, has not been tried.

## Tests
Expected failure: `TestAFileWhoseSeatsAwaitTheirFirstProofsIsNotStoredAgain` in `internal/keeper/tests/recovery`.

## Known issue
The second copy takes room and quota. Both can be read. After a lost catalog, wait until `seats_unproved` in `status` is 0 before you store the same files again.
