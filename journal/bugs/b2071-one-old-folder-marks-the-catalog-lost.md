# B2071: one keeper's whole folder from before a change of members makes a sound catalog count as lost

Status: open. Effect: requests.

## How it showed
A model that tested the fix of B1986 found it on real processes (P10, P17, P28, P316). One member became three. The first one's whole folder was then put back from before the change, and started without `--restored`, as a machine does that boots from a snapshot.
The other two were sound, but `catalog_lost` became true, and `ls NAME` exited 4 and asked for a resume. No wrong answer was seen.

It showed in 2 of 3 runs where only that keeper restarted, and in 4 of 4 where all did. With a snapshot from after the change it showed in 0 of 3.

## Cause
The file `members` goes back with the folder, so the keeper founds a catalog alone. In one log it adopted the newer set, began a generation 7 ms later, and stopped only 2.5 s after that. Hosts take that generation, and the true members then think that they have gone back.
From reading: `AwaitConflict` in `keeper/trust` looks at the set only once in a `Retry`.

## Fix
None has been tried: it was found too late to test one. Giving hosts no mark once `MembersChanged` is set may close most of it.

## Tests
`TestOneFolderFromBeforeAChangeOfMembersLosesNoCatalog` in `e2e` is an expected failure. It tries up to 20 networks; the bug showed in 15 of 16, and not in one whose folder was left as it was.
