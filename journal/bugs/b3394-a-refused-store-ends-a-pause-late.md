# B3394: a refused store can end one pause after its half minute

Status: open. Effect: requests. Not reproduced.

## How it showed
`TestAStoreWaitsOutAnOverloadForItsLimitThoughItsClientsOtherStoresAreTaken` saw it, and its bound was then raised to one and a half limits. That should be undone with the fix.

## What was tried
To cut the last pause short brought the store back before the keeper's `Retry-After`, which `TestResolve` forbids. A fix would give up at the limit without another offer.

## Known issue
With no `--timeout`, `put` can wait some seconds longer for a busy swarm than the half minute that P118 promises.
