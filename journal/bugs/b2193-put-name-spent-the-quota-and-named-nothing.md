# B2193: `put --name` spent the whole quota, and named few files or none

Status: fixed.

## How it showed
A model that tested the clients found it on real processes. 300 files of 200 kB took all of 50 MB, and none was in the name (P15, P111).

## Cause
Files that are too large to pack were stored until the quota was gone. No room was left for their version.

## Fix
Each such store must leave 256 KiB free, and room for the rows that wait (`client.WithSpareQuota`). A keeper also keeps the operator's other stores out of that room.
The cost is that `put --name` fills the last 256 KiB of a quota only with small files.

## Tests
`TestAPutIntoANameKeepsRoomToNameWhatItStores` in `internal/keeper/tests/names`.
