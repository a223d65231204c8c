# B203: a lowered `--space` never freed a shelf whose group had a lost file

Status: fixed.

## How it showed
Found by a tester of the hosts and keepers, who wrote none of the code. On real processes, one file of a group was destroyed, and the group was repaired around it.
One of its hosts then lowered `--space`. It stayed six times over its limit for three deadlines, while `host status` said that its shelves were moving (P53). Without the lost file the shelf moved at once.

## Cause
A seat with holes was to be repaired before it was shed, and the holes of a lost file are never filled.

## Fix
Only holes that can be filled come first (`seats/need.go`). A shelf with any others moves as it is. The holes of a shelf that is departing now count towards their files' margins,
and on the dashboard, so that a lost file does not seem less lost meanwhile.

## Cost
None.

## Tests
`TestAShelfIsShedThoughItHasHolesThatNobodyCanFill` in `internal/keeper/seats`.
