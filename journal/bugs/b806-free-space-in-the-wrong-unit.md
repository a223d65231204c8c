# B806: free space was counted in the wrong unit

Status: fixed.

## How it showed
Found by reading. It was not seen on a real mount.

## Cause
Linux counts a file system's free blocks in `Frsize`. We multiplied by `Bsize`, which is the best size for a transfer. Where that is 1 MiB and blocks are 4 KiB, a host claimed 256 times the room that it had.

## Fix
Use `Frsize` on Linux, or `Bsize` if that is zero. macOS has only `Bsize`, and counts in it.

## Cost
None.

## Tests
`TestFreeSpaceIsCountedInFragments` in `disk`.
