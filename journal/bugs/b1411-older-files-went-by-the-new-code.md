# B1411: after a change of code, older files were placed and judged by the new one

Status: fixed.

## How it showed
A model that tested the admin's tools went from 4 of 6 to 8 of 24, and had hosts leave. In 3 runs of 3, some older files ended with over n−k slots in one region, and `status` did not warn. Another model found that the alert on files close to loss was then wrong both ways.

## Cause
Limits, forecasts, reports and hosts' budgets all took the code for new files for the code of every group.

## Fix
The catalog counts the groups of each code, and a view has limits for each. Repair, `status`, the metrics and the dashboard go by a group's own code. `Node.Code` is now `CodeForNewFiles`.
A host does not keep its shelves' codes in memory, so its budget of traffic allows for the dearest code that the network has had.

## Cost
A host with `--traffic` gains no room from a change to a cheaper code. If the network has ever used `rs` at a k of 8, it holds about a fifth of what it would under `lanes` alone (arithmetic).

## Tests
`TestOlderGroupsAreJudgedByTheLimitsOfTheirOwnCode` in `report`, `TestTheWeakestFileIsComparedWithItsOwnCode` in `metrics`, and `TestABudgetAllowsForShelvesOfAnEarlierCode` in `host`. Both finders' scripts now hold.
