# B5181: the last old host of a lost file that was stored again under a new code cannot leave

Status: fixed.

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

## Tests
`TestALostFileThatIsStoredAgainUnderANewCodeNoLongerCountsAsLost` and `TestAFalseCopyUnderANewCodeDoesNotHideALostFile` in `internal/keeper/tests/store`.
For `host leave`, `TestTheLastHolderOfAFileThatIsStoredAgainUnderANewCodeMayLeave`.
