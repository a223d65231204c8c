# B1622: `stat` can call a readable file `lost` while keepers are cut off from most of its hosts

Status: partly fixed. Effect: wrong answer.

## How it showed
Found by a model that tested [B730](b730-hosts-that-answer-only-probers.md)'s fix, on real processes, in two runs of two. At 2 of 6, five holders were cut off from the keepers alone, and the sixth was killed.
After four deadlines nothing was rebuilt, though six hosts were free (P4). `get` worked, and `stat` said `lost` (P25).

## Cause
The planner ordered a rebuild only if keepers reached k sources. Reports count the slots of gone hosts as lost, whoever else reaches them.

## Fix
A holder that probers reached counts as a source, since the rebuilder does the reading. So the file moves to hosts that the keepers reach, if there is room.

## What is left
Hosts do not probe a host that is gone. So reports cannot tell whether it still serves, and a keeper that restarts forgets that it did.

## Tests
`TestAShelfIsRebuiltFromHoldersThatOnlyOtherHostsReach` in `internal/keeper`, whose second case is an expected failure.

## Known issue
If no keeper can reach over n−k of a file's hosts for 21 minutes, `stat` and `status` call the file lost until it is rebuilt, though readers can still get it. If the keepers restart before then, it is not rebuilt until they reach those hosts.
Mend the keepers' network, and the file is whole again.
