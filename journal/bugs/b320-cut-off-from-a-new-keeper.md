# B320: a host that is cut off from its new keeper loses its seats, though other keepers reach it

Status: fixed.

## How it showed
Found by the model that checked the promises. `check/run --scenario laggards --seed 61023` still broke P8 and P33 at 189b823, which has the fix of [B242](b242-a-host-changes-keepers-only-once.md).
Two slow hosts were each passed to another keeper, and were cut off from that one 24 s later, at a deadline of 60 s. Each was then declared gone, and its shelves were moved, while two keepers reached it.
In the same run, each cut of a host that had not been passed within a deadline ended in a change of keeper, and moved no seat. No slot was lost.

## Cause
A host could change keepers only once in a deadline. The limit is there because each change begins the host's grace again, so a hostile host could otherwise go from keeper to keeper and never be judged.
It also held for a host that its new keeper had long since found sound.

## Fix
The limit ends as soon as the new keeper has had an outcome for every shelf's challenge, at a moment when no complaint is open against the host (`audited`, in `members/standing.go`). A keeper challenges all shelves of a host that it takes over, so this is soon.

That left a second cut that comes before then. The keepers see the same as they would of a hostile host that answers all but its own keeper. We tried the fix without each of its two conditions, and such a host
kept its seat past the deadline both times. So a host may now also be passed on in the first two graces of its [doubt](b730-hosts-that-answer-only-probers.md), whose age goes with it from keeper to keeper.

## Cost
A hostile host can change keepers every half grace, if it proves every shelf each time. That is a write to the catalog and a round of challenges, which it could already cause by restarting.

## Tests
In `internal/keeper/tests/members`, `TestAHostIsPassedOnAgainSoonAfterItWasPassed` fails without the fix. `TestAHostCannotEscapeAVerdictByChangingKeepers` has a case for each condition, which fails without it.
`TestAHostKeepsItsSeatIfItsNewKeeperIsCutOffFromItAtOnce` shows the second cut. [The check's results](../runs-of-the-check.md#the-last-series) have the runs of `laggards` with the fix.

## Attacked
By a model that tested fixes, and wrote none of it. On real processes with three keepers, a host was cut off from each new keeper a second or two after it was passed to it. It was passed 17 times in two and a half deadlines, and no seat moved.
In another such run one of its slots was overwritten, and was repaired in 6 s. No host that lies was tried.
