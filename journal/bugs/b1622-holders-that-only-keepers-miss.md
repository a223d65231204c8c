# B1622: `stat` called a readable file `lost` while keepers were cut off from most of its hosts

Status: fixed.

## How it showed
Found by a model that tested [B730](b730-hosts-that-answer-only-probers.md)'s fix, on real processes, in two runs of two. At 2 of 6, five holders were cut off from the keepers alone, and the sixth was killed.
After four deadlines nothing was rebuilt, though six hosts were free (P4). `get` worked, and `stat` said `lost` (P25).

## Cause
The planner ordered a rebuild only if keepers reached k sources. Reports count the slots of gone hosts as lost, whoever else reaches them.

## Fix
A holder that probers reached counts as a source, since the rebuilder does the reading. So the file moves to hosts that the keepers reach, if there is room.
That first fix left two cases, since nobody probed a host that was gone: with no room `stat` still said `lost`, and a keeper that restarted forgot the sources.

Now five hosts probe the gone hosts that still have seats, every 30 s (`startGoneProbesByHosts` in `keeper/members`). `stat` calls a file lost for its hosts' absence only if those probers miss them too.
Otherwise, and until they have answered, it says `unavailable`. Their word changes no host's standing. The warning of `status` now says that the slots are out of the keepers' reach.

## Cost
Five calls for each gone host in 30 s, until its shelves have moved. Liars that hold most seats can make a lost file `unavailable`, and so can a keeper of 0.1.0 that looks after its hosts.

## Tests
`TestAShelfIsRebuiltFromHoldersThatOnlyOtherHostsReach` in `internal/keeper/tests/members`.
