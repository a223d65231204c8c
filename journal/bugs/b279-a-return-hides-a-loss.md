# B279: a host that comes back and fails its readers ends its loss in `status`

Status: open.

## How it showed
Found by the simulator: seed 214 at fb1384e. It has not been shown on real processes. A host was gone, and a full catalog kept its seats from moving. It came back trickling to its readers.
When the catalog had room again the host was good at once, and `status` stopped counting its slots. It lost its last seats 11 minutes later. Just before that, `status` counted no loss, though a slot had been out of reach for 28 minutes (P46).

## Cause
A host that returns keeps its seats by its pings and its proofs. Nobody reads from it first, and a complaint is not checked while its host is absent. [B275](b275-a-proof-ended-a-loss-that-reads-had-shown.md) was the same fault in a move.

## What was tried
No fix. *Left to try:* read a stripe from a host that was gone before its seats count again.

## Cost
None.

## Tests
Expected failure: `TestAHostThatComesBackAndFailsItsReadersDoesNotEndItsLoss` in `keeper`.

## Known issue
If a host that was gone comes back before its slots are rebuilt, and passes its proofs but fails its readers, `status` stops counting those slots as lost until reads have shown that. The age of the loss
then starts again. A file stays readable while at most n−k of its hosts fail.
