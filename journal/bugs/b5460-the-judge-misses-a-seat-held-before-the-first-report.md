# B5460: the drill's judge takes levelling for robbery, if the standby had its seat before a file's first report

Status: open. Effect: tests.

## How it showed
Seed 9600193 of the simulator broke `not-robbed` at 47b84539. A model traced it, and the product did no wrong.
A host had a seat from minute 35 to 51, and lost it by an outage. At minute 110 it took the seat back from its trash, from a far fuller holder.
The group had two files. The judge allowed the move for one, and blamed it for the other, whose first report was at minute 72.

## Cause
`lastHeld` in `drill/verdict` allows that a standby held its seat between two reports, but not between the acknowledgement and the first report.

## What was tried
With the acknowledgement taken as the first report, that seed's record breaks no promise, and the judge's other tests pass. That widens an excuse, so it waits for a second reader.

## Tests
`TestAStandbyMayHaveHadItsSeatBeforeAFilesFirstReport` in `internal/drill/verdict` is expected to fail.

## Known issue
A seed in which a seat is levelled can break `not-robbed`, though the product did no wrong.
