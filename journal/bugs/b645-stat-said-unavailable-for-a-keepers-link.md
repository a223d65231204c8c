# B645: `stat` calls a readable file unavailable while a keeper is cut off from its hosts

Status: fixed.

## How it showed
A model saw it, and another repeated it on real processes, with 4 of 6 on six hosts and a deadline of 30 s. One keeper of three was cut off from all hosts. For about 4 s, until it gave up its hosts,
every `stat` said `unavailable` of files that `get` read (P25). It showed in two cuts of three. It did not show after four pauses of a keeper, with eight hosts.

## Cause
A slot is `suspect` once its host's keeper finds that host silent, and all keepers take its word. Under a narrow code, one keeper can have more than n−k of a file's hosts.

## Fix
Before it calls a file unavailable, a keeper challenges the slots on silent hosts whose silence no prober has confirmed. One that passes is `held` (`slotStates` in `lookup/stat.go`).

The keeper that is cut off fails those challenges too. So a client that is told `unavailable` reads the last stripe of that root itself, from the slots that are not lost (`askForReport` in `client/verify/stat.go`). If it can, the file is `repairing`,
and its slots keep the states that the keeper gave them. The dashboard's page for a file asks through the same code.

## An earlier fix
The client asked several keepers at once. Once two agreed, the rest had three seconds more, since both may be cut off.
If one found the file readable, the client read the file's end, and took that keeper's report only if the read succeeded.
But a lone keeper had nobody to contradict it, and the dashboard took one keeper's word.

A keeper that is cut off could instead refuse to answer. But when most hosts are truly down, no silence is confirmed, so every keeper would refuse just when `stat` is most wanted.

## Cost
`stat` of an unavailable file can take up to 7.5 s longer, while its hosts' silence is unconfirmed. The read takes up to one look-up's time more (10 s at the default deadline), and fetches at most one stripe.
The dashboard's overview and `status` still count unreadable files by one keeper's view, as they cannot read every file.

## Tests
`TestAFileIsNotUnavailableForSilencesThatNobodyConfirms` in `keeper/lookup`, `TestStatCallsAFileUnavailableOnlyIfItCannotReadIt` in `client`, and `TestAFileThatHasJustBeenReadIsNotCalledUnreadable` in `app/dashboard`.

## Runs with the earlier fix
On real processes, with each of three keepers cut off in turn, 9 of 102 runs of `stat` said `unavailable` before the client's change, and none of 102 after it. With three hosts paused it still said so within a second.

By a model that did not write it, on real processes at 4 of 6, with each keeper cut off in turn: with a host dead, with one killed and one paused at the cut, and with three slots overwritten at the cut.
No slot went back to `held` while it was dead or overwritten. `whole` was said only in the first second after a fault, as it is with no cut. With three hosts paused or killed, `stat` answered within two seconds. The false `unavailable` that was left showed for up to 3 s in a cut.

The client's change was attacked by another model, on real processes at 4 of 6 and 5 of 6, with the earlier client beside it. With one keeper of three cut off it never said `unavailable`, where the earlier one did in 30 of 102 runs.
Nor did it with a host paused as well, or with two keepers whose packets to the hosts were dropped. But two keepers whose connections are refused at once can agree before the third answers: 27 of 101 runs then said `unavailable` of a file that `get` read.
The client then stopped at two that agreed. With the three seconds more, none of 102 runs of that case said so, where 6c635dc did in 46.
A third model ran that case again: none of 102 runs said `unavailable`, and 27 did before that last change. Nor did any of 102 with one keeper cut off. With three hosts of six killed and each keeper paused in turn,
at a deadline of 120 s, it rightly said `unavailable` in 3 to 11 s, and at once with a keeper killed. The new test passed 500 runs.
With three hosts of six killed and a keeper paused it said `unavailable`, rightly, but took up to 36 s at the default deadline.
