# B867: one start of release 0f04413 gave a lost catalog `not_found` back

Status: fixed.

## How it showed
On real processes, an upgraded network was restarted with 6 of 14 hosts away, and the admin ran `end-wait --yes`. An unknown ID was then `unavailable`, with the cause `catalog_lost`.
The swarm was started once with 0f04413, and then with the new program again. The ID was `not_found`, and `status` no longer had `catalog_lost`. No stored file was denied in that run, as the catalog lacked none.

## Cause
The old keeper writes the generation again without its history. The new one then works the history out from traces, as at an upgrade, and the new `end-wait --yes` left none.

## Fix
Recording any loss also sets the date at which the catalog went back, which 0f04413 keeps. The date is the earliest possible, so it dates no repair.
As after any other loss, inventories then also note the shelves that a host cannot show.

A keeper of 0f04413 now also refuses a folder in which a later one has run. The trace is for a `data` folder that was copied without the rest.

## What is left
The error then gives the reason for a restored catalog. And a catalog that was never founded becomes one of 0f04413, which any `end-wait` founds: see [B55](b55-the-admins-word.md).

## Tests
The trace has since been deleted. The generation's record now has [a key that earlier releases refuse](../formats-of-folders.md), so they cannot write it again.
`TestAnEarlierReleaseCannotReadAMigratedGeneration` in `internal/keeper/catalog`.
