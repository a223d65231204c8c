# B2282: half a line that could not be erased keeps `put --list` from running again

Status: fixed.

## How it showed
A model that tested the clients cut a write to the list short with `ulimit -f`. The same command then exited 2 until the list was edited (P111).

## Cause
A run that knew its write to be short left those bytes in the list.

## Fix
It overwrites them with spaces and a line break, which is read as a blank line. To truncate could cut off a line that another `put --remove` had just appended. A file system that copies on write may have no room even for this.

## Tests
`TestAListTakesMoreLinesAfterAWriteThatWasCutShort` in `internal/app/bulk`.

## Half a line that stays
A model that wrote none of the fix reopened this for half a line that could not be erased, or that a power cut left. It cannot be erased later: in the plain form it may be a whole line that has lost only its break, and a file's only record.
So the next `put` ends it with a mark, and goes on. A reader takes a marked line for a bad one, until a later line begins as it does, which the same `put` then writes.
The mark has the start of another line in it, since earlier releases took the first one for part of a path. If the file has been removed, no later line comes, and the line must be mended by hand.
A file whose last line could not be the start of a list's is still refused. `TestAListTakesMoreLinesAfterHalfALineThatWasNotErased` shows it.
