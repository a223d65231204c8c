# B5045: once too much has been written into a lost part of a name's listing, the whole name takes no more writes

Status: fixed.

## How it showed
A model that tested S3 found it on real processes. A leaf of the listing was lost, and a writer went on adding keys in that gap, until it got the documented 503.
From then on `put --name` and `rm` far from the gap exited 4, and 20 of 20 PUTs got 503 (P596, P598).

## Cause
A version takes up to 20 KiB of rows into its record without a look at the tree. The last of those that were acknowledged are more than may wait above the gap, so every later write that must move them into the tree fails.

Two fixes were weighed, and neither was built. To leave the excess in the record has every later write store a node of 1 MiB again. To allow other writes some more room above the gap
only puts the fault off, as each of them empties the record for more rows of the gap. A write must be able to tell cheaply that its key lies in a full gap.

## Fix
Rows that have no room above a gap go back up into the record (`listing.Record.Settle`). A write that finds them there is refused only if one of its own rows lies in that gap.
Any other stores nodes only once the rest of the record is full, which is as often as with no gap. Writes that share a version are tried again one by one after such a refusal, as after one by the quota.

## What it costs
While a gap is full, each write asks for the lost node, and each version repeats the excess: up to about 100 KiB for each height of the tree.

## Tests
`TestAGapThatIsFullStopsNoWriteToOtherKeys` in `internal/format/listing`.
