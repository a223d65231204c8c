# B1200: parts that were fetched ahead came back from the disk unchecked

Status: fixed.

## How it showed
It was found by reading 38e18eda, and was never released. A test that changed one byte of the temporary file got that byte back, with no error.

## Cause
A read in order may [fetch later parts ahead](../a-crowd-on-one-file.md) into temporary files. They were checked as they arrived, and not when they were read back.
So a bad disk under `TMPDIR` could have made `get` or the gateway give wrong bytes (P21).

## Fix
The client keeps a hash of each write to such a file, and hands over a piece only if it still has that hash (`client/fetch/partsahead.go`). The rest of the part is then fetched again.
That costs one more pass of BLAKE3 over what was fetched ahead, which was not timed.

## Tests
`TestBytesThatChangeInATemporaryFileAreNotHandedOver` in `client`.
