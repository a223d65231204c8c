# B645: `stat` calls a readable file unavailable while a keeper is cut off from its hosts

Status: partly fixed.

## How it showed
A tester saw it, and another repeated it on real processes, with 4 of 6 on six hosts and a deadline of 30 s. One keeper of three was cut off from all hosts. For about 4 s, until it gave up its hosts,
every `stat` said `unavailable` of files that `get` read (P25). It showed in two cuts of three. It did not show after four pauses of a keeper, with eight hosts.

## Cause
A slot is `suspect` once its host's keeper finds that host silent, and all keepers take its word. Under a narrow code, one keeper can have more than n−k of a file's hosts.

## Fix
Before it calls a file unavailable, a keeper challenges the slots on silent hosts whose silence no prober has confirmed. One that passes is `held` (`slotStates` in `lookup/stat.go`).

## What is left
The keeper that is cut off fails those challenges too. It could refuse to answer, so that the client asks another. That was not done: when most hosts are truly down, no silence is confirmed,
so every keeper would refuse, and `stat` would name no slot just when that is most wanted.

*Left to try:* have the client ask a second keeper before it prints `unavailable`.

## Cost
`stat` of an unavailable file can take up to 7.5 s longer, while its hosts' silence is unconfirmed.

## Tests
`TestAFileIsNotUnavailableForSilencesThatNobodyConfirms` in `keeper/lookup`. On real processes, in two runs, `whole` and `unavailable` now alternated during those seconds, as the client asked different keepers.
Expected failure: `TestAKeeperThatIsCutOffCallsNoFileUnavailable`.

## Attacked
By a tester who did not write it, on real processes at 4 of 6, with each keeper cut off in turn: with a host dead, with one killed and one paused at the cut, and with three slots overwritten at the cut.
No slot went back to `held` while it was dead or overwritten. `whole` was said only in the first second after a fault, as it is with no cut. With three hosts paused or killed, `stat` answered within two seconds. The false `unavailable` that is left showed for up to 3 s in a cut.

## Known issue
A keeper that has just been cut off from its hosts may tell `stat` that a readable file is `unavailable`, until it gives those hosts up, after about an eighth of the deadline. It takes a narrow code, such as 4 of 6.
Run `stat` again, or `verify`.
