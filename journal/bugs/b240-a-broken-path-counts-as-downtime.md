# B240: a path that kept breaking between a keeper and a host cost the host its seats

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code. With processes, one keeper's connections to five hosts of 16 were reset for 0.4 of a grace, with 0.15 between.
Everyone else reached those hosts all the time. With three keepers 5 and 13 of 144 seats changed hands in two runs, and with one keeper 43 (P33). None did with the program from before the second fix of [B32](b32-mostly-down.md).

## Cause
That fix made a silence count as downtime even if probers reached the host, since a hostile host could answer probers alone. No one silence was long enough for the host to be passed to another keeper.

## Fix
While probers reach a silent host, other hosts are sent to read from it, four to eight times in a grace (`audit/routine.go`). Its silence is downtime only if the last of them was not served (`judge/downtime.go`).
A host that answers probers and no readers is caught as before. Challenges go on meanwhile, and must be answered.

Those reads can raise a complaint of a shelf that has one which the catalog refused. The new one now takes the old one's date, or `status` would stop warning of it.

## Cost
More read probes of a host while its keeper alone misses it. A prober that lies can make one such silence count, or keep it from counting until the next read.

## Tests
`TestAHostKeepsItsSeatWhenItsKeepersPathToItKeepsBreaking` in `internal/keeper/tests/members`. Both cases fail without the fix. With processes, no seat moved in two runs with one keeper and two with three.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, two of three keepers had their connections to three hosts reset for 0.4 of a grace, with 0.15 between, for three deadlines. No seat moved.
A host that no other host could reach kept its seats in one run, with one keeper's path to it breaking, and `status` warned of it ([B172](b172-a-host-serves-only-keepers.md)). It lost them when each keeper's path broke in turn.
