# B1707: a lost catalog forgot whose hosts an operator had chosen, and when a guest was invited

Status: fixed.

## How it showed
Found by a model that read the journal. On fake time, after a lost catalog, a second operator's store counted on a copy whose hosts the first had insisted on (P65).
A guest that had just been invited would also get back the age that it earned as a guest ([B865](b865-old-guests-with-a-new-leak.md)).

## Cause
Both facts were only in the catalog.

## Fix
Labels and seals name the operator that had a say, and a recovery takes that from any shelf. A label's date leaves out a host's time as a guest of a closed network.

## Cost
35 bytes in such a label or seal. Guests count as new for a day after a lost catalog. What was signed before this fix says nothing.
If the catalog is lost between a swap and the seal, only the new host's label tells of the swap.

## Tests
`TestALostCatalogSharesNoCopyWhoseHostsAnOperatorChose` and `TestNoLabelGivesAHostTheAgeThatItEarnedAsAGuest` in `internal/keeper/tests/recovery`.
