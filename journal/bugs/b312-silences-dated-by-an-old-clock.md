# B312: after a keeper's clock was set, it went on dating silences by the old one

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code, on processes that were built with a `time` package that steps every clock once. It was not shown on the unchanged program, which needs the machine's clock to be set.
After a step forward of an hour, a host was killed. Three seconds later `status` warned of a loss that was an hour old (P74). After a step back, it warned at once that the repair might be late. With no step it did neither.

## Cause
The fix of [B232](b232-proofs-dated-by-an-old-clock.md) left out the dates of a silence, of a downtime and of a host's going. They were steady times, and were read as dates.

## Fix
They are turned into dates where they leave a host's history, and back where they enter it (`dateMS` in `members/heartbeat.go`). After steps of 22 s forward and an hour back, the loss then had its true age.

## Cost
A silence that began before the step keeps its date, as other losses do: see [B175](b175-a-wrong-clock-hides-an-old-loss.md).

## Tests
`TestASilenceIsDatedByTheClockAsItIsNow` in `keeper/members`.

## Attacked
Only by reading, by a model that tested fixes: no clock was set. It followed the keeper's other conversions of a steady time to milliseconds, and found none that is read as a date.
