# B1903: new keepers took stores beside the old ones, if new hosts joined a moment before any old one

Status: fixed.

## How it showed
`TestNewKeepersStoreNothingWhileTheOldMayHaveMostSeats` failed in 5 runs of 250. A model that was fixing other bugs saw it first. The old keepers would deny such files ([B21](b21-second-catalog.md)).

## Cause
An empty catalog ends its scan once k hosts are heard, which took 0.3 s. A removed keeper's mark was ignored from then on. To heed it was not enough: 11 runs of 350 still failed, as the catalog then waited only for the hosts of its own tally.

## Fix
A catalog that has not been founded always heeds such a mark, and then drops its own tally. Until such a mark comes, [B2050](b2050-new-keepers-that-meet-only-new-hosts.md)'s rule holds stores back.
The first fix held them for a grace under any later set. That stopped a new network too, after `code` or `keeper add`.

## Cost
After all keepers have been replaced, stores wait for `end-wait`.

## Tests
`TestNewKeepersLearnOfTheOldFromAHostThatComesAfterTheirScan` and `TestANewNetworkStoresAfterARestartUnderALaterSet` in `internal/keeper/tests`.
