# B215: the list that `verify --json` printed forgot a failed store

Status: fixed.

## How it showed
A list had a file, and then a failed store of a newer file with the same path. `get --list` rightly exited 1. The list that `verify --json` or `get --json` made from it restored the older file with exit 0. That breaks P15.
Found by a model that tested the clients, and wrote none of the code.

## Cause
Those commands printed the failed stores first. The older file's line then came last, and a path's last line counts.

## Fix
Failed stores are printed after the files.

## Cost
They are named at the end of a run, and not at its start.

## Tests
`e2e/testdata/files.txtar`.

## Attacked
A second model gave one path to two files, and restored from the lists that `verify --json` and `get --json` printed. The second gave the wrong one: see [B292](b292-restores-list-ended-with-replaced-file.md).
