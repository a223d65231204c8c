# B203: a lowered `--space` never freed a shelf whose group had a lost file

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, and wrote none of the code. On real processes, one file of a group was destroyed, and the group was repaired around it.
One of its hosts then lowered `--space`. It stayed five times over its limit for the three deadlines that it was watched, while `host status` said that its shelves were moving (P53). Without the lost file the shelf moved at once.

## Cause
A seat with holes was to be repaired before it was shed, and the holes of a lost file are never filled.

## Fix
Only holes that can be filled come first (`seats/need.go`). A shelf with any others moves as it is. The holes of a shelf that is departing now count towards their files' margins,
and on the dashboard, so that a lost file does not seem less lost meanwhile.

The shelf then went to the trash, and stayed there, since all the trash of a seat with holes was needed. A keeper now names the holes (`AskHoles`), and the host keeps the shelf for them only if it
has a byte at one of those places (`Store.TrashLacks`). Every other reason to keep trash stands.

## What stays, and why `purge` does not release it
A shelf that has some of a slot which its seat lacks stays, however old and whatever the limit: it may be the last of a listed file (P11, P42). It goes by itself once the seat has that slot.
A stray whose own slot is damaged does not reach the trash, and `purge` frees it.
`purge` was once meant to release trash that is kept past its time. But trash is kept only while it may have slots of a listed file that are nowhere else, or of an unlisted file with no whole copy, or while the catalog
may not know of every file. In each of those cases `purge` promises to take nothing (P43). For a file that is lost for good, `purge --absent` strikes it out of its list, which ends the need.

## Cost
A new call, for each such shelf, to each keeper, once in a grace. A host of the previous release keeps the shelf as before, and so does any host while one keeper is of that release.

## Tests
`TestAShelfIsShedThoughItHasHolesThatNobodyCanFill` in `internal/keeper/seats`. `TestALoweredSpaceFreesAShelfOfAGroupWithALostFile` and `TestALoweredSpaceKeepsTrashThatHasASlotWhichItsSeatLacks` in `internal/keeper/tests/repair`.
On real processes, a host that lowered `--space` to 1 MiB freed its shelf of such a group, and the previous release kept it.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, all four hosts of a group with a lost file lowered `--space` at once, in two runs. Every seat moved, the sound file could be read throughout, and the lost one stayed `lost`. Its one good slot stayed on its old host, outside the trash.
The naming of holes came later. Another model put the last good slot of a lost file in a host's trash, and lowered that host's `--space` below it, while the host and three keepers were killed in turn.
In all four runs the trash went only with that slot back on its seat. In one the host was of the previous release, and in two a keeper was. A trashed shelf with nothing at the hole was freed.
