# B2282: half a line that could not be erased keeps `put --list` from running again

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients cut a write to the list short with `ulimit -f`. The same command then exited 2 until the list was edited (P111).

## Cause
A run that knew its write to be short left those bytes in the list.

## Fix
It overwrites them with spaces and a line break, which is read as a blank line. To truncate could cut off a line that another `put --remove` had just appended. A file system that copies on write may have no room even for this, and then the list is refused as before.

## Tests
`TestAListTakesMoreLinesAfterAWriteThatWasCutShort` in `internal/app/bulk`.

## What is left
A model that wrote none of the fix reopened this. Half a line that could not be erased, or that a power cut left, still stops the same `put` until it is deleted (P111). The error says so.
Expected failure: `TestAListTakesMoreLinesAfterHalfALineThatWasNotErased`.
