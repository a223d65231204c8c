# B1301: an operator's own copy could exceed a region's share, and `status` did not warn

Status: fixed.

## How it showed
It was found by reading (P45). If a client cannot use some hosts, and the others cannot meet the limit on regions, its own copy may have up to (n−k)/2 slots in one.

## Cause
`status` counted a region only if it had over n−k of a group's seats ([B570](b570-crowded-groups-without-a-warning.md)).

## Fix
In a group that is one operator's own, it counts any region that is over its share (`report/rules.go`).

Other groups keep the higher bar. Shares change as hosts come and go, a late repair may exceed one, and no good shelf is moved out of a region. So in a large swarm that warning would never end.

## Tests
`TestAHostThatSpoilsStoresCannotStopThemThroughTheLimitOnRegions`, in `internal/keeper/tests/store`, now also waits for the warning.
