# B430: a host that stalled every read and ignored some pings kept its seat past the deadline

Status: fixed.

## How it showed
In a draft unit test by a model that tested repair, and traced by the model that checked the promises. The host held every read open, and ignored pings for a little over half of the time. It had its seat after a deadline in 11 runs of 12 (P4, P56).
It was not shown with processes: in the one try, hosts that sent no large reply and were frozen in snatches lost their seats in 45 s, at a deadline of 60 s.

## Cause
The fix of B241. A check repeats a read that fails during a silence, and took the whole silence off the time that the host had used, even the part in which the read was open.
So a read that had run out of time was made twice more. One check took 16 minutes and counted as 5, and it takes two checks to move a shelf.

## Fix
Only the wait between two reads is taken off (`readWhileUp` in `audit/reads.go`).

## Cost
A host whose link keeps failing gets fewer repeated reads if they hang than if they fail at once.

## Tests
`TestAHostThatStallsReadsAndIgnoresSomePingsIsReplacedInTime` in `internal/keeper/tests/members` failed 10 times of 10 without the fix. With it the draft passed 8 times of 8, and B241's case moved no seat in one run with processes.

## Attacked
Not yet by anyone else. A host that also hangs up just before each read's limit was replaced after 23 to 25 minutes.
