# B1907: a witness that had lost its disk could still vouch for an old catalog, or for replaced keepers

Status: fixed.

## How it showed
A model that tested the fix of [B1693](b1693-emptied-witnesses-vouch-for-an-old-catalog.md) had acknowledged files denied in two ways, on real processes.
Emptied hosts got shelves back by repair, and counted after the next restart. And keepers that had been cut off and replaced regained their quorum when one host came over with an empty disk.

## Cause
Whether a host had kept its disk was judged once for each start of the catalog, and a shelf passed for proof.

## Fix
Each answer to a ping says whether the host has a tally, which is in the same file as its mark. Without one it does not count.
A witness is given a new tally only while enough others vouch for the catalog, or just after the list has been chosen, as by `end-wait`.

## Cost
A new host counts from its second ping. If too many witnesses lose that file at once, names wait for `end-wait --yes`, even though their shelves are sound.

## Tests
`TestWitnessesThatHaveShelvesAndNoMemoryDoNotVouchForAnOldCatalog` and `TestAWitnessThatComesBackEmptyDoesNotMakeAReplacedKeeperSure` in `internal/keeper/tests/witnesses`.
