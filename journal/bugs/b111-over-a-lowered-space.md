# B111: a host stayed a few KiB over a lowered `--space`

Status: fixed.

## How it showed
`TestLoweringTheSpaceShedsJustEnough` failed in one run of 24. The host had shed three shelves of eight and kept one of them in its trash, and went on using 1,024 bytes more than its `--space` (P53).

## Cause
The trash gave way until the shelves and the trash fitted the lowered limit. The host's own files, 4 KiB here, were not counted.

## Fix
They count too, at their size when the host starts.

## Cost
Where the shelves and the trash only just fit a lowered limit, one more shelf leaves the trash early.

## Tests
`TestALoweredLimitCountsTheHostsOwnFiles`, in `internal/host/shelf`, fails without the fix.

## Attacked
A model that wrote none of the fix restarted real hosts nine times with a `--space` of two thirds of their shelves: exactly that, and 1 KiB more or less. After 35 seconds each was within its limit,
trash and own files included, and all 50 files passed `verify`.
