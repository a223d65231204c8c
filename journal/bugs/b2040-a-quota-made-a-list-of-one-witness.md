# B2040: a quota that was set while the first host was alone let that host hold up every store

Status: fixed.

## How it showed
A model that tested the fixes found it on real processes, in 2 runs of 2. A new network had one host, and the admin ran `operator quota`. The host stopped, and eight others joined.
Stores were `unavailable` until `end-wait` (P28).

## Cause
The fix of [B1601](b1601-a-lost-catalog-forgets-quotas.md) told the witnesses of a quota through `Record`, which makes a first list of any size. That brought B1691 back.

## Fix
Charges and quotas go to the witnesses that are listed, and make no list.

## Cost
A quota that is set while there are no witnesses is only in the catalog until there are. A new network has stored nothing by then.

## Tests
`TestAQuotaThatIsSetWhileTheFirstHostIsAloneHoldsUpNoStore` in `internal/keeper/tests/store`.
