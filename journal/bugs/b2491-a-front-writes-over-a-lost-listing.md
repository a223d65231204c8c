# B2491: a running S3 front confirms writes over a lost node of the listing, which cannot be listed until a resume

Status: fixed.

## How it showed
A model that tested S3 destroyed over n−k hosts of a bucket's only node. Three later PUTs got 200. Another front could read those keys but not list them, and after `name resume` they were 404 (P90, P182).

## Cause
A front keeps nodes in memory, so it does not find that one is lost. The resume gave up every version that had that node.

## Fix
[A lost node is a gap](../a-lost-node-is-a-gap.md). A listing reports the gap, and then gives the keys that were written above the lost node, so `ls` and `get --name` have them with no resume. No resume drops them.

## Cost
S3 cannot say that a page has a gap, so a page that crosses one is 503 until the gap closes or is mended. Such a key is read there by its name.

## Tests
`TestAWriteIntoAGapIsListedUnlessItNeedsWhatTheKeyHad` in `internal/keeper/tests/names`, and `TestAListingThatCrossesAGapIsNeverShort` in `s3/cmd/holdfast-s3`.
