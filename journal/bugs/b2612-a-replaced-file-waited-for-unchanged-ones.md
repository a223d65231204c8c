# B2612: a replaced file with an old date waited behind unchanged ones

Status: fixed.

## How it showed
A model that tested the fix of [B2260](b2260-put-name-downloads-unchanged-small-files.md) replaced one of 2,401 small files by another of its size, dated before the last `put`, as `mv` or `cp -p` can.
Three runs of `put --name --rate 2mbit --timeout 15s` exited 4, and none stored it (P111).

## Cause
That fix put a file last by its size and date alone.

## Fix
It must also hash to what the name has. In the rerun the first run stored it.

## Cost
With `--timeout`, each unchanged small file is read from disk once more.

## Test
`TestAReplacedFileWithAnOldDateDoesNotWaitForUnchangedOnes` in `internal/keeper/tests/names`.
