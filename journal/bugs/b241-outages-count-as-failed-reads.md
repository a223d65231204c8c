# B241: a host whose link was up for half the time was dismissed for failing its readers

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code. With processes, three hosts' links were down for 0.4 of a grace and up for 0.45, again and again, and packets to them got "host unreachable".
In four deadlines 16 and 8 of 144 seats changed hands, in two runs. In the first, two of those hosts were blamed for three failed reads each, and dismissed for a day (P8, P33).
No seat moved with the program from before the second fix of [B32](b32-mostly-down.md).

## Cause
A ping on an open connection is answered when the link is back. That is a late answer, so the host was taken for a slow one, and was judged by its reads during its next outage.
Each read that failed added over a third of a grace to the complaint, and nothing was taken off for the time in which the host was up.

## Fix
If a check's first read fails during a silence, it is made again as soon as the host answers, up to three times, and the silence is not counted against it (`readWhileUp` in `audit/reads.go`). That is left to the balance of downtime.
A host that is silent for over two thirds of the time gets no further read, or it could serve only at the moments when it answers a ping (`MostlySilent` in `judge/presence.go`).

## Cost
A check of a host that hangs up can take six beats longer. One that goes silent whenever it is read from makes each check longer by up to four of those silences. A hostile host that answers pings and reads for a third of the time keeps its seats, if its silences are too short to be downtime: under 75 s, with no ping refused.

## Tests
`TestAHostWhoseLinkIsUpForHalfTheTimeKeepsItsSeat` in `internal/keeper/tests/members` fails without the fix. `TestAHostCannotHideFromReadsInShortSilences` guards the other side. With processes, a first version that repeated the read once still cost one seat in one run of four. With the fix no seat moved in four runs.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, three hosts of twelve were frozen for 0.4 of a grace and ran for 0.45, for three deadlines. No seat moved. But 117 shelves went to the trash, in a swarm of 40, and `status` warned of that. That was not traced.

The fix had loosened both cases of `TestAHostCannotHideFromReadsInShortSilences`, from one complaint and one deadline to a complaint a minute and four. For a host that is up for a moment in each minute, the first form was wrong:
it failed one run in 12 before the fix too, as a read can come in that moment. The new form fails without `MostlySilent`. The other case had no need of it, and has its first form again as `TestAHostThatGoesSilentAtEachReadIsReplacedInTime`.
