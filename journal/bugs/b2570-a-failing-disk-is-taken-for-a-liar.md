# B2570: `status` tells the admin to revoke a host whose disk misreads a new slot

Status: fixed.

## How it showed
Found on real processes by a model that checked the promises. Three hosts' disks flipped a bit in 1% or 3% of reads while files were stored. `status` said that all three had spoiled stores with false fingerprints, and should be revoked (P223).
No request failed. Release 0.1.0 does the same.

## Cause
A host checked the bytes of a fingerprint against their root only on a sealed shelf. The keeper then read the right bytes back, and so saw the host contradict itself.

## Fix
A host checks every slot that it sums for a keeper. If one fails, it gives no fingerprint and looks into the damage. Hosts that still run 0.1.0 can be named as before.

## Cost
On a busy machine, the fingerprint of a slot of a 32 MiB file took 8 to 9 ms, where it took 3 to 6.

## Tests
`TestAHostWhoseDiskFailsDuringAStoreGivesNoFalseFingerprint` in `internal/keeper/tests/store` failed without the fix. On real processes no host was named, where three were.
