# B701: `purge --absent` struck out true files that a repair had yet to copy

Status: fixed.

## How it showed
Found by a model that tested the fix of [B630](b630-true-file-beyond-a-lowered-shelf-size.md), on real processes. As there, the shelf size was lowered, and a group's hosts were revoked and kept running.
A new host joined, and `purge --absent --yes` was run again and again while a shelf was rebuilt on it. In three runs of three, two of seven files were struck out, once with no other fault.
In one run they were then `not_found` (P11, P16). With the setting left alone, nothing was struck out.

## Cause
A file beyond the end of any shelf was taken for planted if any unrevoked source lacked it. A shelf with no seat is a source too, and one that is still being rebuilt lacks its last files.

## Fix
Only the holder of a seat counts for that (`trash/absent.go`).

## Cost
Such junk stays listed until an unrevoked holder of one of its group's seats answers.

## Tests
The fix of [B630](b630-true-file-beyond-a-lowered-shelf-size.md) has since removed the guess that this fix narrowed. `TestATrueFileBeyondAnyShelfsEndIsNotStruckOut` in `internal/keeper/tests/keys` covers both.

## Attacked
By a model that wrote none of the fix, on real processes. The revoked hosts were off for 40 s during the rebuild, and `purge --absent --yes` was then run 55 times. Nothing was struck out, and all seven files were read.
That one run did not seat a host with holes, so that case is untried.
