# B601: `verify` called whole files `unavailable` while one keeper was cut off from the others

Status: fixed.

## How it showed
Found by a model that tested the clients, on real processes. With one keeper of three cut off from the other two, about one `verify` in three exited 4, for files that were stored or repaired since the cut (P9, P28). `get` and `stat` were right.

## Cause
A keeper answers a look-up with or without a quorum. `verify` took the first answer, and judged the file by that keeper's old seats.

## Fix
A look-up can ask for a current answer, which a keeper that cannot catch up refuses, so that the next is asked. If no keeper gives one, the client tries the locations that any of them gives.

## Cost
One more field in the look-up; an earlier keeper ignores it, and can still mislead `verify`. With no quorum, `verify` first waits for the keepers' refusals, for up to 13 seconds a batch if some are silent, and never for more than two thirds of its `--timeout`.
So does a read that needs a second page of locations, or those under one root.

## Tests
`TestVerifyPassesOverAKeeperThatIsCutOffFromTheCatalog` in `keeper/tests/reads` fails without the fix, and `TestVerifyWithNoQuorumTriesWhatEveryKeeperKnowsWithinItsTimeout` in `client` without its second part. In the model's case, all 24 runs of `verify` now pass.

## Attacked
By a model that wrote none of the fix, on real processes, at deadlines of 1 and 30 minutes. Just after the cut and 15 s later, all 48 runs of `verify` passed. Against keepers of the previous release, 7 of 24 exited 4, as the cost says.
With a second keeper paused, so that there was no quorum, every `get` passed at once. `verify` took up to 7 and 12 s, so at the longer deadline `--timeout 8s` failed.
Half its runs then called a file `unavailable` that was stored since the cut, as they did before the fix: with no quorum it still took the first answer.
Both were then mended, by the fix's second part.

Another model reran that case at both deadlines, and every run passed, with `--timeout 8s` too. With no quorum, 600 files that were stored since the cut passed, in 24 and 40 s. A file that was never stored was `unavailable`,
and one with a dead holder did not pass. With a keeper paused, shorter timeouts still run out: 2 s at a deadline of 1 minute, and 4 s at 30 minutes.
