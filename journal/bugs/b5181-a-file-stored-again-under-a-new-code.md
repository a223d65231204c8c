# B5181: a lost file that is stored again after a change of code still counts as unreadable, and its last old host cannot leave

Status: open. Effect: requests.

## How it showed
A model that tested the admin's commands found it on real processes, in two runs of two. After `holdfast code`, an older file lost over n−k hosts, and its operator stored it again, as the runbook advises.
`get`, `verify` and `stat` found it whole. But `status`, the dashboard and the alerts went on calling it unreadable, and `host leave` failed on its last old holder (P48, P51, P234).

## Cause
The new copy has another entry and root. `CopySearch.Replaced` and `otherCopies` (`keeper/repair/copies.go`) match only the same entry, so the old copy is neither rebuilt nor counted as replaced.

The content ID alone cannot be trusted, since anyone can store a false file under it. A keeper would have to read the new copy first. No fix has been tried.

## Tests
Expected failure: `TestALostFileThatIsStoredAgainUnderANewCodeNoLongerCountsAsLost` in `internal/keeper/tests/store`.

## Known issue
The file is safe if `holdfast verify` passes. The false alert can hide a true one.
