# B571: every `put` of a folder stored its small files again while their oldest copy was not whole

Status: fixed.

## How it showed
Found by a model that tested the clients, on real processes (P26). Twenty small files were stored and one of their hosts was killed. The next `put` of the folder rightly made a second copy.
Each further one made another: `status` went from 20 files to 133. In a group with one lost file, the other files were sent again at every run, for good.

## Cause
For a batch the keeper tried only each file's oldest copy, and put the file on the ticket if that was not whole. And it judged a copy by its whole group, so another file's holes counted against it.

## Fix
Each offered file has all its copies tried, in a batch too (`intake/duplicates.go`). A copy is judged by its own n slots (`seats.HoldAll`). The acknowledgement is as before:
all n hosts check their slots in full and prove them to the client. The first case now stays at two copies.

## Cost
An offer of a batch reads the record of each copy that it passes over. Copies that were made before the fix are not freed.
`status` uses the same rule to tell whether a lost file has a whole copy elsewhere.

## Tests
`keeper`: `TestABatchIsNotStoredAgainIfALaterCopyIsWhole`, `TestALostFileDoesNotHaveItsNeighboursStoredAgain`. `seats`: `TestAFileIsHeldInFullOnlyIfNoSeatIsInDoubtAboutIt`.

## Attacked
By a model that did not write it, on real processes at 2 of 6 with one keeper and with three. A growing folder of small files was put 78 times in three runs, while holders were killed, left, had their space lowered,
had their shelves cut short or had bytes flipped. After each `put`, `inspect` found six good slots of one copy of every file on six running hosts. A `put` that was repeated at once never added a copy.
Lying hosts and mixed versions were not tried.
