# B5045: once too much has been written into a lost part of a name's listing, the whole name takes no more writes

Status: open. Effect: requests.

## How it showed
A model that tested S3 found it on real processes. A leaf of the listing was lost, and a writer went on adding keys in that gap, until it got the documented 503.
From then on `put --name` and `rm` far from the gap exited 4, and 20 of 20 PUTs got 503 (P596, P598).

## Cause
A version takes up to 20 KiB of rows into its record without a look at the tree. The last of those that were acknowledged are more than may wait above the gap, so every later write that must move them into the tree fails.

## Tests
Expected failure: `TestAGapThatIsFullStopsNoWriteToOtherKeys` in `internal/format/listing`.

## Known issue
Nothing is lost, and reads go on. Close the gap with `holdfast name mend`.
