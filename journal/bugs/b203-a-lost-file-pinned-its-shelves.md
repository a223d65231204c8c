# B203: a lowered `--space` never freed a shelf whose group had a lost file

Status: partly fixed.

## How it showed
Found by a tester of the hosts and keepers, who wrote none of the code. On real processes, one file of a group was destroyed, and the group was repaired around it.
One of its hosts then lowered `--space`. It stayed five times over its limit for the three deadlines that it was watched, while `host status` said that its shelves were moving (P53). Without the lost file the shelf moved at once.

## Cause
A seat with holes was to be repaired before it was shed, and the holes of a lost file are never filled.

## Fix
Only holes that can be filled come first (`seats/need.go`). A shelf with any others moves as it is. The holes of a shelf that is departing now count towards their files' margins,
and on the dashboard, so that a lost file does not seem less lost meanwhile.

The shelf then goes to the trash, and stays there: the trash of a seat that has holes is needed. That was left, since a keeper cannot tell which slots a shelf in the trash has.
If its host was away when the holes were last tried, it may have the last copy of one.

*Left to try:* have the keeper name the holes, and the host keep only trash that has one of those slots.

## Cost
None.

## Tests
`TestAShelfIsShedThoughItHasHolesThatNobodyCanFill` in `internal/keeper/seats`.
Expected failure: `TestALoweredSpaceFreesAShelfOfAGroupWithALostFile` in `internal/keeper`.

## Attacked
By a tester of repair, who wrote none of the fix. On real processes, all four hosts of a group with a lost file lowered `--space` at once, in two runs. Every seat moved, the sound file could be read throughout, and the lost one stayed `lost`. Its one good slot stayed on its old host, outside the trash.

## Known issue
A host that lowers `--space` keeps its shelves of any group that has a lost file, in its trash or as strays, and can stay over the new limit by that much. `holdfast host status` shows them. Nothing is lost.
Allow for that much more disk, or ask the admin to run `holdfast purge` for the strays.
