# B1673: `status` did not warn of a region over its share until that region could take a file

Status: fixed.

## How it showed
A model that compared the documents with the promises found it. P45 says that `status` warns when placement cannot keep to a region's share, and "Limits" took that back.

## Cause
A late repair may exceed the share, and no shelf is ever moved out of a region, so the warning would never end (`report/rules.go`).

## Fix
A move under a looser limit on regions than the ideal marks the group's record. `status` warns of such a group while any region is over its share, which ends when one of those hosts leaves.

We first warned of every group over a share. That was not kept: shares follow the swarm, so groups that were placed rightly would raise it whenever a region shrank. A store under looser limits has its own warning, while those last.

## Tests
`TestStatusWarnsOfARegionThatARepairPutOverItsShare` in `internal/keeper/tests/long`.
