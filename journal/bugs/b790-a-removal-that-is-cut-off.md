# B790: a `keeper remove` that is cut off can leave the keeper at work

Status: fixed.

## How it showed
Found by a model that tested the operator's tools, on real processes. A member was paused, and `keeper remove` of it got SIGHUP after 4.5 s, as when a terminal closes. It had printed nothing.
`keeper members` no longer listed that keeper, and a second run said that it was none of the network's, as it does after a removal that worked. But once resumed it went on working, and `status` gave no warning.
`keeper announce` then removed it, which stopped all stores, and did not print the four steps. `put` failed until they were taken. That breaks P76 and P78, in two runs of two. No file was harmed.
Left to end, the first run removed the keeper and printed the steps.

`keeper members 3` that was cut off while it waited for a paused keeper stopped all stores, and a second run did not print the steps either, in two runs of two.

## Cause
The command writes the folder, and then waits up to three seconds for the removed keeper before it tells any other (`Announce` in `admin/set.go`). A second run looks for the keeper only in the present record.
And `keeper announce` prints the steps only if that same run has signed the set, as [B384](b384-overrule-unconfirmed-prints-no-steps.md) noted.

## Fix
The record lists the change as pending, in the same write that makes it (`admin/change.go`). It stays so until a command has tried to announce it and has printed its result, with the four steps if the members changed.
The same command can be run again, and any other that changes the folder finishes the change too (`cli/change.go`). If no keeper confirms the set, the command says to run `keeper announce`.

To tell all keepers at once would only have narrowed the gap.

## Tests
`TestAnyLaterCommandFinishesAChangeOfKeepersThatWasCutOff` in `cli`.
