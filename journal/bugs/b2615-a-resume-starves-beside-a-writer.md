# B2615: `name resume` does not finish while an S3 front writes onto the lost listing, and blames the keepers

Status: fixed.

## How it showed
A model that tested the fix of [B2491](b2491-a-front-writes-over-a-lost-listing.md) destroyed some leaves, while a front that had them in memory took two PUTs a second or more.
`name resume --timeout 30s` exited 4 and said that no keeper could answer, though the keeper was sound (P180). With the writers stopped it took 2.5 to 8.6 s, and kept every write.

## Cause
By reading, a resume walks every version back to a whole one, and begins again whenever a write overtakes it.

## Fix
[A lost node is a gap](../a-lost-node-is-a-gap.md), and needs no resume. One is needed only if the catalog or the latest version itself is lost, and it reads no node.

## Cost
`name mend` is conditional on the version that it showed, so the writers must be stopped for it. If they are not, it fails at once and says so.

## Test
`TestAGapNeedsNoResumeBesideAWriterThatRemembersTheLostLeaf` in `internal/keeper/tests/names`.
