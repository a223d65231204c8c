# B2491: a running S3 front confirms writes over a lost node of the listing, which cannot be listed until a resume

Status: partly fixed. Effect: requests.

## How it showed
A model that tested S3 destroyed over n−k hosts of a bucket's only node. Three later PUTs got 200. Another front could read those keys but not list them, and after `name resume` they were 404 (P90, P182).

## Cause
A front keeps nodes in memory, so it does not find that one is lost. The resume gave up every version that had that node.

## Fix
The resume keeps such keys: see [B2492](b2492-one-lost-leaf-hid-a-whole-name.md). In the rerun all three were read after it.

## What is left
Until then they can be read by key, but a listing is 503 and `get --name` exits 4. To refuse the writes, a front would have to ask the keepers about each node on a key's path at every PUT, which was not built.

## Tests
`TestAWriteOverALostLeafIsRefusedOrCanBeListed` in `keeper` is expected to fail for the listing. It also demands that the key outlives a resume, and failed there without the fix.
