# B5380: `get --name` told the owner to delete the only copy of a file

Status: fixed.

## How it showed
A model that tested the fix of [B5150](b5150-a-restore-into-a-folder-with-no-record.md) stored a file in a name with a term, let it end, removed its row, and restored the name into the folder with the original. The restore called that left over, and said "Delete those".

## Cause
A file is left over if another version has its sum. Nothing asks whether that version's content can still be read.

## Fix
The message and the docs say to move the files away. That also covers content that is lost, or about to end. The restore is still refused.

## Tests
`TestAnEmptyFileIsLeftOverTooAndNobodyIsToldToDeleteIt` in `internal/keeper/tests/names`.
