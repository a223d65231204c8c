# B381: a shelf of a lost group under a revoked label keeps its host from leaving

Status: open.

## How it showed
Noted as a cost of [B360](b360-trash-that-did-not-come-back.md), and run by a tester of that fix. On real processes, a keeper's key was revoked and the catalog lost while four leaving hosts were off. They came back, and every file was stored again.
`host leave` still ended with "no progress" in three runs of three, and `purge` had nothing to free. With the keeper removed but not revoked, the hosts left. No file is harmed. That breaks P78.

## Cause
A revoked label makes no record of its group ([B250](b250-revoked-while-hosts-were-away.md)), and a handover or a purge needs one. Trash of an unknown group also counts as needed, even if its head is damaged.

## What was tried
No change was tried. To make a record would let a revoked key fill the catalog. A purge with no record would put the shelf in the trash, from which each inventory brings it back.
So a fix needs a purge that the keepers remember, or a rule that such a shelf is unneeded once every file on it has a whole copy.

## Tests
`TestAShelfOfALostGroupUnderARevokedLabelGoesOnceItsFileIsStoredAgain` in `keeper` has the expected failure.

## Known issue
After a lost catalog, `host leave` does not end on a host that has a shelf which only a revoked keeper signed for, or a damaged shelf in its trash whose group the keepers no longer know.
Store again the files that `status` says are in no packing list. Once it names none, and `host status` shows no seats, the admin can tell the volunteer to switch off. They should keep the folder if they can.
