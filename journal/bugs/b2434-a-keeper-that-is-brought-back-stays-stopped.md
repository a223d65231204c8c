# B2434: a removed keeper that still runs must be restarted if `--overrule` brings it back

Status: open. Effect: requests.

## How it showed
A model that tested the admin's tools found it on real processes, in two runs of two. The overrule exited 0. That keeper was the only member, so there was no quorum until it was restarted.

## Cause
A keeper that has stopped its work asks only once whether it could run under the newest set (`Keeper.Run`).

## Why it is open
An old copy now [takes the newest set](../an-old-folder-takes-the-newest-set.md), so this needs an overrule while most members are down, or from a copy with changes of its own.
To go on asking is a small change, and has not been made. Such an overrule may be a mistake, and the keeper would then take the catalog over at once. To undo that loses the catalog ([B2300](b2300-overrule-lost-the-catalog.md)), which should be mended first.

## Tests
Expected failure: `TestARemovedKeeperThatStillRunsWorksOnceASetBringsItBack` in `internal/keeper/tests/keys`.

## Known issue
Restart that keeper.
