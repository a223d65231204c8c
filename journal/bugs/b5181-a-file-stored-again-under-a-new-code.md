# B5181: if over about 5,000 lost files are stored again under a new code, `status` still calls some lost, and their last old host cannot leave

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the admin's commands found it on real processes, in two runs of two. After `holdfast code`, an older file lost over n−k hosts, and its operator stored it again, as the runbook advises.
`get`, `verify` and `stat` found it whole. But `status`, the dashboard and the alerts went on calling it unreadable, and `host leave` failed on its last old holder (P48, P51, P234).

## Cause
The new copy has another entry and root. `CopySearch.Replaced` and `otherCopies` (`keeper/repair/copies.go`) match only the same entry, so the old copy is neither rebuilt nor counted as replaced.

The content ID alone cannot be trusted, since anyone can store a false file under it.

## Fix
A whole copy under another code counts as a replacement once a keeper has read it, and marked it as genuine (`HasWholeCopy` in `intake/recode.go`). That is the reading that contested IDs already get.
`status`, the dashboard and the alerts then leave the old copy out. Nothing is dropped, and it counts as lost again as soon as the new copy is not whole.

A leaving host's shelf of such a group counts as superseded once all the group's files are replaced, so `host leave` ends.

## Cost
A keeper reads each such file once, at 50 Mbit/s.

## What is left
A model that tested the fix stored 5,600 and 6,000 lost files again, on real processes. In both runs `copies_retired` stopped at 5,462, `status` went on warning, and `host leave` exited 1. With 300 files, or with no change of code, all cleared. No file is at risk.

One `CopySearch` may read 16,384 index rows for a whole report or account, and always stops at the same place. Each file costs three, and more with further copies. Nothing rebuilds the old group, so the files beyond are never looked at.

No fix was built. A keeper could remember each group's verdict, with the groups that it rests on, and spend the allowance on those that it looked at longest ago. For `host leave` alone, a search for each shelf would do.

## Tests
`TestTheNewCopiesOfVeryManyLostFilesAreFound` in `internal/keeper/repair` is expected to fail. The test beside it has fewer files, and passes.
`TestALostFileThatIsStoredAgainUnderANewCodeNoLongerCountsAsLost` and `TestAFalseCopyUnderANewCodeDoesNotHideALostFile` in `internal/keeper/tests/store`.
For `host leave`, `TestTheLastHolderOfAFileThatIsStoredAgainUnderANewCodeMayLeave`.
