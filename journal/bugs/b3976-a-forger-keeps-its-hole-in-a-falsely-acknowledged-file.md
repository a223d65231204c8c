# B3976: a liar whose ban waits keeps its slot of a file that a stolen key acknowledged, so that slot is not repaired

Status: fixed.

## How it showed
Seed 9300174 of the simulator broke `repaired` and `liars-caught` (P4, P55) at 5007672d. One slot of nine stayed with a forger for 59 minutes, until the run ended. The group's other seats were repaired, the file stayed readable, and `status` warned of the loss.

## Cause
A stolen keeper's key acknowledged a file and did not commit it. One of its hosts then began to forge proofs. The keepers listed the file from the shelves, where that host failed to prove it.
A replay that logged each move shows a seat with a hole, which only its holder was ever asked to fill. That is the rule for a partial file (`chooseInTier` in the planner), and the open part of [B2305](b2305-a-killed-put-holds-up-a-leave.md), but here the file had been acknowledged.
The forger had lied over 40 times, and its ban waited for the admin, since another host had been banned that day.

## Fix
A partial file's hole also moves if its holder has earned a ban. That rests on wrong bytes that a keeper has checked, so no other host can bring it about. It costs nothing else.

## Tests
`TestAPartialFilesHoleMovesFromALiarWhoseBanWaits` in `internal/keeper/repair/planner` was the expected failure. The seed was not rerun, since every change to repair gives it another course.
