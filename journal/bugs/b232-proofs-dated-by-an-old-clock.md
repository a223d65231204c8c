# B232: after a keeper's clock was set, it went on dating proofs and losses by the old one

Status: fixed.

## How it showed
Found by the tester who checked the promises, and who wrote none of the code. The machine's clock stepped 22 seconds forward during `check/run`, in `laggards` 61023 and `thin-reader` 61024.
From then on `stat` gave every routine proof a date that was 22 seconds early. That breaks P25 and P74. Had the clock been set back, a slot whose proof was overdue would have stayed `held` for as long as the step.

## Cause
A keeper times proofs by a steady clock, which starts at the date that it had when it started. `stat`, the dashboard and the record of a loss took that time for a date.

## Fix
A steady time is turned into a date where it leaves the keeper, by the clock as it is then (`Node.DateMS`). A step of under half a second is ignored.

## Cost
None. A date that was written before the step stays as it was: see [B175](b175-a-wrong-clock-hides-an-old-loss.md).

## Tests
`TestAProofIsDatedByTheClockAsItIsNow` in `keeper/lookup`, and `TestALossIsDatedByTheClockAsItIsNow` in `keeper/audit`. Both fail if the step is ignored.
The first case was not run again, as it needs the machine's clock to be set.
