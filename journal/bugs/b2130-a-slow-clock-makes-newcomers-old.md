# B2130: a keeper's wrong clock can make new hosts count as old

Status: partly fixed. Effect: repair.

## How it showed
A model that tested the core found it on real processes (P74, P258). At 2 of 6, 16 hosts joined while the keeper's clock was 60 days slow. Once it was put right, 12 files of 30 got over n−k slots on them.

## Cause
A host's age goes by the date in its record.

## Fix
A keeper that sees a host join also notes its steady time. If the clock is put forward by over a deadline within that day, it dates the host anew (`followClock` in `members/dates.go`). That covers a machine that starts with no battery, and is then set by NTP.

## What is left
A keeper that did not see the join, by a clock that agreed with its date, still goes by the date. So does one that restores an age from a label that was signed before the clock was set.
Timing every host's first day by steady clocks alone would make all hosts new whenever the keepers lose those times, and the rule would then protect nobody.

## Cost
A keeper that is suspended keeps newcomers new for as much longer.

## Tests
In `keeper/members`, `TestAHostThatJoinedByASlowClockIsStillANewcomer`. Expected failure: `TestAHostThatJoinedByASlowClockIsANewcomerToAKeeperThatDidNotSeeIt`.

## Known issue
If a keeper's clock is a day or more wrong, hosts in their first day may get over n−k seats of a new group. Keep the keepers' clocks set.
