# B5560: with no keeper, a search that only timed out said that no host had a version of the name

Status: fixed.

## How it showed
The model that found [B5381](b5381-a-restore-waited-for-a-keeper.md) got those words just after a version had been read. `Name.Highest` gave them, and `ls` blamed only the keepers.

## Cause
One error stood both for a search that had found nothing and for one that had not ended.

## Fix
A timeout says that the search was still under way, and gives the highest version found so far. It no longer matches `ErrNoKeeper`, so `ls` prints it.

## Tests
`TestWithNoKeeperASilentHostThatHoldsNothingDelaysNoName` in `internal/keeper/tests/names`.
