# B1920: a keeper or host that fails just before a store's commit can leave a second copy

Status: partly fixed. Effect: requests.

## How it showed
A model that checked a record of requests under faults saw nine files in two copies (P26). Another traced it on real processes, with three keepers, ten hosts at 2 of 4, and six writers of 50 kB files. Each fault came five times.

| fault | files | in two copies |
|---|---|---|
| none | 369 | 0 |
| a keeper is killed | 731 | 1 |
| a keeper is paused for 4 s | 551 | 7 |
| a host is killed | 868 | 1 |
| a host is paused for 4 s | 892 | 0 |

## Cause
Hosts keep what they have proved. If the commit then fails, the client stores the file again, and the first copy is listed too once its group is sealed.
After a long upload the client asked the keeper before any proof, but went on if it got no answer. So a keeper's failure late in the upload left a copy as well.

## Fix
After an upload of over three seconds, of one file or a batch, no slot is proved unless the keeper has just agreed (`checkStillWanted` in `client/upload/deliver.go`). The hosts then free the slots.

## What is left
A failure during a shorter upload, as in the table, or between the proofs and the commit.
A fix needs another keeper to take over the ticket, after waiting for the first one's session to end, which was not built.

## What was tried for the rest
The client was made to ask the keeper before every proof. The expected failure then passed. But in the set-up of the table, with nine pauses of a keeper, it left 10 of 1,478 and 6 of 1,504 files in two copies.
Without it there were 1 of 1,651 and 2 of 1,366. We did not find out why. It also costs each small store a round trip, so it was not kept.

## Cost
A slow batch takes one more round trip.

## Tests
In `client`, `TestAKeeperThatFailsDuringALongUploadCostsNoSecondCopy` failed without the fix. `TestAKeeperThatFailsJustBeforeTheCommitCostsNoSecondCopy` is expected to fail.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds for avoiding the copy, but not against freeing it later: with the same entry whole elsewhere, a lost commit does not matter. The second charge could go too, so the bug stays open.

A host must keep a slot from its proof on, since the commit may have happened (P1), and the proofs must come before the commit. So a failure between the two always leaves a whole copy that is in no list.
To avoid a second, the client must commit that same copy through another keeper. That is a new protocol: the first keeper's session must be known to have ended, or two keepers would give out places in one group, and the store waits for that.
If it is a host that has failed, the copy is not whole, and P1 forbids counting on it. Nor may the first copy be freed later, as no keeper can tell it from one whose commit a restored catalog has lost.

## Known issue
The second copy takes room, and may count against the quota. No file is harmed.
