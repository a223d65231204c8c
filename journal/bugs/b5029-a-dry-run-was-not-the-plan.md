# B5029: `--dry-run` said "would keep" of a file that `--remove` deleted

Status: fixed.

## How it showed
Two models saw it as operators. A dry run also said "would store" of a file that `put` refused because it clashed with the list, and of one that the allowance refused.

## Cause
`Preview` decided everything a second time, by code of its own, and did not read the list.

## Fix
That type is gone. A dry run is the real job, which stops short of each upload, version and deletion, and prints `would delete` for the last. It reads the list if there is one.

It still does not ask whether the quota or the allowance has room, which is [B5155](b5155-a-dry-run-does-not-ask-for-room.md).

## What it costs
A dry run into a name has unchanged files proved, as the real run does, and with `--remove` reads them back.

## Tests
`TestAFolderIsTriedAndThenMirrored` in `e2e`.
