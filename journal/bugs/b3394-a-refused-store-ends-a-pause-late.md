# B3394: a refused store could end one pause after its half minute

Status: fixed.

## How it showed
`TestAStoreWaitsOutAnOverloadForItsLimitThoughItsClientsOtherStoresAreTaken` saw it. Its bound was raised for a while, and is back at what it was.

## What was tried
To cut the last pause short brought the store back before the keeper's `Retry-After`, which `TestResolve` forbids.

## Fix
The last pause ends at the limit. The store then makes a last offer, or none if the keeper has asked for longer.
