# B2011: stores wait a minute or more if all keepers restart just after `code` or `keeper add`

Status: open. Effect: requests.

## How it showed
A model that tested the fix of B1903 saw it in a new network, on real processes (P28). `put` said that the keepers had been restored or replaced. 779d6422 took the store.

## Cause
By reading, a catalog that starts under another set than its generation's fears a rival (`Wait.MayHaveRival`), whether or not that set removes a keeper.
It then stores nothing until its witnesses have had its mark for four beats.

## Fix
None was tried. `end-wait`, or `put --timeout`, gets past it.

## Tests
`TestANewNetworkStoresAfterARestartUnderALaterSet` in `internal/keeper` has the expected failure.
