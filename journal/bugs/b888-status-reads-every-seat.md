# B888: each status read every seat

Status: fixed.

## How it showed
With a million made-up groups a report took 8 to 16 s of processor, and 1.4 GB of garbage.

## Cause
The warnings of crowding and of stand-ins read all groups, and the count of losses listed every need first.

## Fix
A keeper remembers the misplaced groups and checks only what has changed. [Costs at the target](../costs-at-the-target.md) has the options and figures.

## Tests
`TestAReportChecksOnlyTheGroupsThatHaveChanged` and `TestTheCountOfMisplacedGroupsFollowsEveryChange` in `internal/keeper/report`.
