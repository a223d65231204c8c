# B1903: new keepers took stores beside the old ones, if new hosts joined a moment before any old one

Status: fixed.

## How it showed
`TestNewKeepersStoreNothingWhileTheOldMayHaveMostSeats` failed in 5 runs of 250. A model that was fixing other bugs saw it first. The old keepers would deny such files ([B21](b21-second-catalog.md)).

## Cause
An empty catalog ends its scan once k hosts are heard, which took 0.3 s. A removed keeper's mark was ignored from then on. To heed it was not enough: 11 runs of 350 still failed, as the catalog then waited only for the hosts of its own tally.

## Fix
A catalog that has not been founded always heeds such a mark, and then drops its own tally. If it began under a later set than the first, and has no file, it also takes no store for a grace.
At first that stopped a new network too, at each restart after `code` or `keeper add`. A model that tested the fix found that.

## Cost
After all keepers have been replaced, stores wait for that grace, or for `end-wait`.

## Tests
`TestNewKeepersLearnOfTheOldFromAHostThatComesAfterTheirScan` and `TestANewNetworkStoresAfterARestartUnderALaterSet` in `internal/keeper`.
