# B2041: a lost catalog forgot a quota that had just been confirmed

Status: fixed.

## How it showed
A model that tested the fixes found it on real processes, in 2 runs of 2. A quota was set to 1 GB and then to 2 KB, and the keeper's disk was lost at once. The operator had 1 GB again (P249).

## Cause
The keeper confirmed a quota once the catalog had it. The witnesses were told up to a beat later.

## Fix
It confirms a quota as it does a store, once half of the witnesses have saved it.

## Cost
`operator quota` is `unavailable` while they do not answer, though the keepers apply the quota.

## Tests
`TestAQuotaIsConfirmedOnlyOnceTheWitnessesHaveIt` in `internal/keeper/tests/store`.

## Reopened
A model that wrote none of the fix found that a quota was still confirmed at once while a new network had no witnesses. The hosts that have joined now save it in their place, and with no host the command is `unavailable`
(`TestAQuotaThatIsConfirmedBeforeThereAreWitnessesOutlastsTheCatalog`).
