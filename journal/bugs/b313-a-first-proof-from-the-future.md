# B313: after a keeper's clock was set back, `stat` gave a last proof that was yet to come

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code, with the build of [B312](b312-silences-dated-by-an-old-clock.md). A file was stored, and the clocks were set back by an hour.
`stat` then dated its slots' last proofs nearly an hour ahead (P25, P74).

## Cause
A keeper remembers a file's first proof, and a moved shelf's, with the date that the clock then gave. `stat` takes the latest proof, so that one hid all later ones.

## Fix
A remembered time is dated by its age and the clock as it is now (`recent/times.go`). The first case then gave true dates.

## Cost
None.

## Tests
`TestATimeIsDatedByTheClockAsItIsNow` in `system/recent`.

## Attacked
Only by reading, by a model that tested fixes: no clock was set. A lead, not tried: the steady clock stops while a machine is suspended, so a proof from before that would be dated too late.
