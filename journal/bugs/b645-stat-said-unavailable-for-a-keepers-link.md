# B645: `stat` calls a readable file unavailable while a keeper is cut off from its hosts

Status: partly fixed.

## How it showed
A tester saw it, and another repeated it on real processes, with 4 of 6 on six hosts and a deadline of 30 s. One keeper of three was cut off from all hosts. For about 4 s, until it gave up its hosts,
every `stat` said `unavailable` of files that `get` read (P25). It showed in two cuts of three. It did not show after four pauses of a keeper, with eight hosts.

## Cause
A slot is `suspect` once its host's keeper finds that host silent, and all keepers take its word. Under a narrow code, one keeper can have more than n−k of a file's hosts.

## Fix
Before it calls a file unavailable, a keeper challenges the slots on silent hosts whose silence no prober has confirmed. One that passes is `held` (`slotStates` in `lookup/stat.go`).

The keeper that is cut off fails those challenges too. So a client that is told `unavailable` asks several keepers at once (`askForReport` in `client/stat.go`). Once two agree, the rest have three seconds more, since both may be cut off.
If one finds the file readable, the client reads the file's end, and takes that keeper's report only if the read succeeds. So a keeper that is behind, or lies, cannot hide a file that is unreadable.

## What is left
A lone keeper has nobody to contradict it, and the dashboard, which reads no files, still takes one keeper's word. That keeper could refuse to answer, so that the client asks another. That was not done: when most hosts are truly down, no silence is confirmed,
so every keeper would refuse, and `stat` would name no slot just when that is most wanted.

## Cost
`stat` of an unavailable file can take up to 7.5 s longer, while its hosts' silence is unconfirmed. Where there are several keepers it asks up to five of them again,
which takes up to one look-up's time more (10 s at the default deadline). A silent keeper costs up to three seconds of that even when two others agree. If they disagree it reads up to 1 MiB.

## Tests
`TestAFileIsNotUnavailableForSilencesThatNobodyConfirms` in `keeper/lookup`. `TestStatTakesNoKeepersWordThatAReadableFileIsUnavailable` and `TestStatHearsAThirdKeeperAfterTwoThatAreCutOff` in `client`.
On real processes, with each of three keepers cut off in turn, 9 of 102 runs of `stat` said `unavailable` before the client's change, and none of 102 after it. With three hosts paused it still said so within a second.
Expected failure: `TestAKeeperThatIsCutOffCallsNoFileUnavailable`.

## Attacked
By a tester who did not write it, on real processes at 4 of 6, with each keeper cut off in turn: with a host dead, with one killed and one paused at the cut, and with three slots overwritten at the cut.
No slot went back to `held` while it was dead or overwritten. `whole` was said only in the first second after a fault, as it is with no cut. With three hosts paused or killed, `stat` answered within two seconds. The false `unavailable` that was left showed for up to 3 s in a cut.

The client's change was attacked by another tester, on real processes at 4 of 6 and 5 of 6, with the earlier client beside it. With one keeper of three cut off it never said `unavailable`, where the earlier one did in 30 of 102 runs.
Nor did it with a host paused as well, or with two keepers whose packets to the hosts were dropped. But two keepers whose connections are refused at once can agree before the third answers: 27 of 101 runs then said `unavailable` of a file that `get` read.
The client then stopped at two that agreed. With the three seconds more, none of 102 runs of that case said so, where 6c635dc did in 46.
A third tester ran that case again: none of 102 runs said `unavailable`, and 27 did before that last change. Nor did any of 102 with one keeper cut off. With three hosts of six killed and each keeper paused in turn,
at a deadline of 120 s, it rightly said `unavailable` in 3 to 11 s, and at once with a keeper killed. The new test passed 500 runs.
With three hosts of six killed and a keeper paused it said `unavailable`, rightly, but took up to 36 s at the default deadline.

## Known issue
A keeper that has just been cut off from its hosts may call a readable file `unavailable`, until it gives those hosts up, after about an eighth of the deadline. It takes a narrow code, such as 4 of 6.
The dashboard shows that, and `stat` does if no keeper that reaches the hosts answers in time. Ask again, or run `verify`.
