# B279: a host that comes back and fails its readers ends its loss in `status`

Status: fixed.

## How it showed
Found by the simulator: seed 214 at fb1384e. A host was gone, and a full catalog kept its seats from moving. It came back trickling to its readers.
When the catalog had room again the host was good at once, and `status` stopped counting its slots. It lost its last seats 11 minutes later. Just before that, `status` counted no loss, though a slot had been out of reach for 28 minutes (P46).
On real processes a host came back behind a proxy that cut every reply of over 30 kB. `status` counted no loss for 6 s, a fifth of the deadline, and then showed one of 40 s as 7 s old.

## Cause
A host that returns kept its seats by its pings and its proofs. Nobody read from it first, and a complaint is not checked while its host is absent. [B275](b275-a-proof-ended-a-loss-that-reads-had-shown.md) was the same fault in a move.

## Fix
A host that was gone is good again only once its keeper has also read a random stripe from it, under a new key (`checkReturn` in `audit/check.go`). The read is judged as the check of a complaint is.
A shelf that fails a read or a proof before then is lost from the date on which its host went.

## Cost
Each return costs one read probe, of under a megabyte. A slow host stays gone for as long as that takes, and some of its shelves may move meanwhile.
A host that serves the stripe that is drawn, and withholds others, is found by routine probes, like one that never left.

## Tests
`TestAHostThatComesBackAndFailsItsReadersDoesNotEndItsLoss` in `keeper/tests/proofs`, for a host that trickles and one that garbles. Both fail without the fix.
A second model checked the changed test. Both cases fail with the fix undone.

## Attacked
By its author, with the case on real processes. The loss stayed counted and kept its age, and ended once the proxy let reads through. A host that was only slow was good again after its 17 s read.

A model that wrote none of it brought honest hosts back on real processes, at a deadline of 30 s, with 2 to 100 shelves, replies up to 2 s late, and short pauses. Each that came back under the previous release did so with the fix, a few seconds later at most.
Under both, a host with 60 shelves and replies 0.3 s late stayed gone while it was paused for 0.7 s in every 5 or 6, though such a host stays good if it never goes. Each silence made it owe all its proofs again: [B670](b670-short-silences-kept-a-host-gone.md).
