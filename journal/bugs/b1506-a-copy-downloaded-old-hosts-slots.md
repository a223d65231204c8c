# B1506: with hosts of 0.1.0, an S3 copy could download every slot

Status: fixed.

## How it showed
A model that tested the fix of B18 saw three copies of ten move 27 to 46 MB, for an object of 4 MB.

## Cause
A copy's proof of its source also looked for hidden damage, which means reading the slot of a host that gives no fingerprint.

## Fix
Only `verify` does that.

## Tests
`TestACopyDownloadsNoSlotOfAHostThatGivesNoFingerprint` in `internal/keeper/tests/proofs`.
