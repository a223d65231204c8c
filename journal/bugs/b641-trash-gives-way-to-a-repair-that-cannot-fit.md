# B641: old trash gives way to a repair that cannot fit

Status: open. Effect: requests.

## How it showed
A model that tested B441's fix, which caused it, read it in the code. A test of `host/shelf` shows it. It was not run on real processes.

## Cause
A repair in place learns how many pages are wrong only as they arrive, and reserves room in steps. Each step may remove old trash, before it is known whether the last step will fit.

## Fix
None. Two were thought through, and neither was written, since each puts trash that no file needs before a slot that is lost:
- Let the trash give way only if the worst case would fit, as before B441's fix. A repair that does fit would then fail for good.
- Count the wrong pages in a first try, make exactly that room, and fail. The slot is then fetched twice, its host is backed off, and a store can take the room before the second try.

*Left to try:* the second of those within one rebuild, with the room kept reserved. That is no small change: `Restore` gets its bytes from a stream that the rebuild's slots share, and that cannot be read twice.
Nor can the host count the wrong pages before it fetches them, since the tree that would show them may be as damaged as they are.

## Cost
None.

## Tests
Expected failure: `TestARepairThatCannotFitLeavesTheTrash`.

## Attacked
There is no fix to attack.

## Known issue
A nearly full host that lacks the room to repair its own slot (B441) first deletes the trash that is over a day old, in vain. Trash that the swarm needs stays, and any store could have taken the rest.
Run more than n hosts, or raise that host's `--space`.
