# B731: after a lost catalog, k hostile hosts can give an honest host's seat to an accomplice

Status: limit.

## How it showed
Found by a model that read the documents. The threat model admitted it under [B49](b49-old-labels-in-a-recovery.md), whose fix does not reach it.
On fake time, at 2 of 4, two holders kept a file that nobody had stored, and the catalog was lost. The file was listed, the two refused it to rebuilders, and an honest holder lost its seat (P59).
Without the trigger the test finds nothing. It has not been run on real processes.

Seed 368 of the simulator met it too, with a failed store. Five honest hosts freed its slots at the seal, and four dishonest ones, which is k, kept theirs. One of those trickled its reads, so nobody could rebuild a slot.
Then the keepers went back to a backup, and the honest holders lost their seats. We first had the judge excuse such a move, and undid that: the hosts had done no wrong, so the judge is right. The plan was a known failure, until later changes left none of 16 schedules that showed the bug.

## Cause
Shelves keep no tickets, so a lost catalog cannot tell a file that k shelves prove from one that was acknowledged. It is repaired in full, and a holder that does not fill its hole is replaced.

## What was tried
Outside a recovery such a file is partial, and no seat moves for it. We treated it so here too. A lying holder then kept a true file short of a slot for good,
and `TestAFileThatIsListedInARecoveryLeavesAHolderThatWillNotRepairIt` failed. So it was not kept. To tell the two files apart needs a receipt on the shelves.

## Fix
`seats.Swap` gave a seat with holes to a shelf that had the very same holes. Now another host takes it only with fewer, unless the seat must move anyway. So a file that is withheld from everybody moves no seat.

## What is left, and why it is a limit
The k hosts can serve the file to hosts of their own, and to the keepers. Once one of those is drawn, it has a better shelf, and takes the seat.
The keepers then see a file that k shelves prove, that they can read, that another host has rebuilt, and that the holder says it cannot get. They see just the same if the file was acknowledged, its sources are honest, and the holder lies.
P4 wants that seat moved. Probers cannot decide, since the k hosts refuse only the holder. To tell the two apart takes a receipt on the shelves, or a keeper that carries the slot to the holder itself. Both are new features.

A model that tried to break this argument, by reading, found that it holds. The holder could copy the slot from the accomplice, but that can refuse it too.

## Tests
In `internal/keeper/tests/recovery`, `TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyAddAfterALostCatalog` was the expected failure. `TestHostsCannotGiveASeatToAnAccompliceWithAFileThatTheyAddAfterALostCatalog` is expected to fail.

## What users see
After a lost or restored catalog, k hostile hosts of one group can have a file of their own listed, and serve it only to their accomplices. The group's honest hosts cannot fill those holes, and lose their seats when an accomplice is drawn.
A file stays readable while at most n−k of its hosts are hostile.

## A fix that was undone
A recovered file that a seated holder denied was rescued to a new group, so that no seat moved for it. That passed this bug's test.
A model that tested it then showed that half-full hosts have no room for the second copy: after an ordinary restore, 18 files stayed at 4 of 6 slots, which 779d6422 healed in 26 s. That is worse, and needs no hostile host.

## A third attempt
The holders were given their turn to fill the holes in place, and only the files that were still short were then rescued. That passed this bug's test too.
But the keeper forgot the rescue if it restarted meanwhile. A file whose other holders were full was then never repaired, in three runs of three, though it is today.
A sound version must keep the pending rescue in the catalog. It would still not stop hosts that are in league with an operator. [The patch](../unmerged/b731-attempt.patch), a plain diff, has tests of both.
