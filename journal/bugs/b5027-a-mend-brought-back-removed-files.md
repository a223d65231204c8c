# B5027: `name mend --from` brought back files that were removed later

Status: fixed.

## How it showed
A model that tested names found it, on real processes. Version 2 wrote a leaf, and version 3 removed 6,000 files beside it. The leaf was lost, and `name mend --from 1` brought 4,308 of those files back, against P600.

## Cause
A leaf whose keys are all deleted is dropped with its tombstones, and its range passes to a neighbor. The mend filled all of the gap, and not only the range that the lost leaf was written for.

## Fix
The mend goes back through the versions that share the lost node, and fills only the range that it has in the earliest. No format changes, so this works for names that were written before.
To write the neighbor again when it takes over a range would not help: it has the same bytes, and so is the same file.

If part of that history is on hosts that are away, the mend waits for them. If it is lost too, then the removals that only it recorded are among the lost changes, which a mend undoes.

## What it cost
A plan reads each version since the lost node was written.

## Tests
`TestAMendBringsBackNoKeyThatWasDeletedBesideTheLostLeaf`.
