# B5460: the drill's judge takes levelling for robbery, if the standby had its seat before a file's first report

Status: fixed.

## How it showed
Seed 9600193 of the simulator broke `not-robbed` at 47b84539. A model traced it, and the product did no wrong.
A host had a seat from minute 35 to 51, and lost it by an outage. At minute 110 it took the seat back from its trash, from a far fuller holder.
The group had two files. The judge allowed the move for one, and blamed it for the other, whose first report was at minute 72.

## Cause
`lastHeld` in `drill/verdict` allows that a standby held its seat between two reports, but not between the acknowledgement and the first report.

## Fix
The acknowledgement counts as the first report, and that seed's record breaks no promise. This widens an excuse, so a second model read it: the standby must still have had the slot, and been silent for long enough to lose it.

## Tests
`TestAStandbyMayHaveHadItsSeatBeforeAFilesFirstReport` in `internal/drill/verdict`.
