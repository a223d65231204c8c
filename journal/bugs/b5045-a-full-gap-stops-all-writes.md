# B5045: once too much has been written into a lost part of a name's listing, the whole name takes no more writes

Status: open. Effect: requests.

## How it showed
A model that tested S3 found it on real processes. A leaf of the listing was lost, and a writer went on adding keys in that gap, until it got the documented 503.
From then on `put --name` and `rm` far from the gap exited 4, and 20 of 20 PUTs got 503 (P596, P598).

## Cause
A version takes up to 20 KiB of rows into its record without a look at the tree. The last of those that were acknowledged are more than may wait above the gap, so every later write that must move them into the tree fails.

Two fixes were weighed, and neither was built. To leave the excess in the record has every later write store a node of 1 MiB again. To allow other writes some more room above the gap
only puts the fault off, as each of them empties the record for more rows of the gap. A write must be able to tell cheaply that its key lies in a full gap.

## Tests
Expected failure: `TestAGapThatIsFullStopsNoWriteToOtherKeys` in `internal/format/listing`.

## Known issue
Nothing is lost, and reads go on. Close the gap with `holdfast name mend`.
