# B885: calls to frozen hosts kept whole views alive

Status: fixed.

## How it showed
With 4,000 real hosts, 200 of which froze, a keeper held 81 views and grew from 219 to 789 MiB. At the target that would be 3 to 5 GB.

## Cause
Pings, probes, inventories and spot checks captured the view of the tick that started them, and wait up to a grace.

## Fix
Tasks copy what they need, or take the latest view. [Costs at the target](../costs-at-the-target.md) has the options and figures.

## Tests
`TestPingsToFrozenHostsKeepNoViewAlive` in `internal/keeper/members`, and `TestNoTaskCapturesAView` in `internal/keeper/view`.
