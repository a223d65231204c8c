# B2130: a keeper's wrong clock could make new hosts count as old

Status: fixed.

## How it showed
A model that tested the core found it on real processes (P74, P258). At 2 of 6, 16 hosts joined while the keeper's clock was 60 days slow. Once it was put right, 12 files of 30 got over n−k slots on them.

## Cause
A host's age went by the date in its record.

## Fix
Ages go by [the catalog's clock](../one-clock.md), into which no date goes. A first fix dated a host anew when a keeper that had seen it join had its clock put forward, which did nothing for the other keepers.

## Cost
Hosts do not age while no keeper works. If the catalog is lost, a label that ba470c3f or an earlier release signed still gives its host's age by a date, as it has nothing else.

## Tests
`TestNoDateMakesAHostOldOrKeepsItNew` in `keeper/members`, `TestNewKeysDoNotAgeWhileNoKeeperRuns` in `keeper/tests/long`, and `TestHostsKeepTheirAgesAndOffencesThroughTheUpgrade` in `catalog`.
