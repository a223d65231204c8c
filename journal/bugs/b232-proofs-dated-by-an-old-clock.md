# B232: after a keeper's clock was set, it went on dating proofs and losses by the old one

Status: fixed.

## How it showed
Found by the model that checked the promises, and wrote none of the code. The machine's clock stepped 22 seconds forward during `check/run`, in `laggards` 61023 and `thin-reader` 61024.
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

## Attacked
By a model that tested repair, and wrote none of the fix. The machine's clock could not be set. So the real programs were built with a `time` package that steps every clock once, as `check/wrong-clocks` does.
After steps forward of 22 s, as in the first case, and of an hour, `stat` dated every proof rightly. But a dead host's loss was still dated by the old clock ([B312](b312-silences-dated-by-an-old-clock.md)),
and after a step back so was a first proof ([B313](b313-a-first-proof-from-the-future.md)).

The fix changed the setup of two tests in `keeper/audit`, and none of their assertions. Each still fails when the rule that it tests is taken out.
