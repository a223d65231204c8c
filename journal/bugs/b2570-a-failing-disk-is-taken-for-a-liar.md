# B2570: `status` tells the admin to revoke a host whose disk misreads a new slot

Status: open. Effect: wrong answer.

## How it showed
Found on real processes by a model that checked the promises. Three hosts' disks flipped a bit in 1% or 3% of reads while files were stored. `status` said that all three had spoiled stores with false fingerprints, and should be revoked (P223).
No request failed. Release 0.1.0 does the same.

## Cause
A host checked the bytes of a fingerprint against their root only on a sealed shelf. The keeper then read the right bytes back, and so saw the host contradict itself.

## What was tried
With the check on open shelves too (`Host.fingerprint`), the same run named no host. The fingerprint of a large slot then took about twice as long.
That changes every store, and was not tested widely enough in time to be merged.

## Tests
Expected failure: `TestAHostWhoseDiskFailsDuringAStoreGivesNoFalseFingerprint` in `internal/keeper`.

## Known issue
A revocation is for good, so have the host's disk checked first.
