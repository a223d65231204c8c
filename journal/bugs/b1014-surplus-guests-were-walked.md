# B1014: the warning of surplus guests had each report walk most groups

Status: fixed.

## How it showed
By reading the fix of [B866](b866-a-leak-and-its-guests-keep-a-file.md). Beside small invitations most groups have surplus guests.

## Cause
They were kept with the misplaced groups, which each report sums, and which were all checked again when any host left.

## Fix
They are counted as they change. A host that leaves has only its own groups checked.

## Tests
`TestAHostThatLeavesHasOnlyItsOwnGroupsWithSurplusGuestsChecked` in `internal/keeper/report`.
