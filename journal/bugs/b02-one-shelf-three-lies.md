# B2: lies about one shelf were counted three times, and banned its host

Status: fixed.

## How it showed
`TestAHostIsWarnedTwiceBeforeItIsBanned` failed one run in 47: two lies about one shelf were counted 10 ms apart, so the first warning
never showed. With no spare host, one bad shelf always led to a ban, which also gave up all of the host's good shelves.

## Cause
Every wrong proof was counted. A holder that fails a proof may be asked to repair its shelf in place, again and again, and each
try ends in another proof.

## Fix
The host's record in the catalog names the groups behind its count of lies, and a lie about one of those adds nothing
(`audit/offences.go`). So the count holds across keepers and restarts.

## Cost
Up to three group IDs in the record of a host that has lied. A host that lies about only one or two shelves is never banned; it loses those shelves.

## Tests
`TestLiesAboutOneShelfCountOnce` in `internal/keeper/tests/proofs`.

## Attacked
A second model undid the fix and saw its test fail, and found no way round it by reading.
