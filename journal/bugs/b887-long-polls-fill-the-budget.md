# B887: in a storm, moves' long polls ended the pings of slow hosts

Status: fixed.

## How it showed
With made-up polls for two moves on every host and 24 keepers or fewer, the budget of calls ended every ping of a host that took 7 s.

## Cause
Each move held a call open, and a full budget ends calls that are over a beat old.

## Fix
Long polls have at most half of the budget. Other moves ask once a beat. [Costs at the target](../costs-at-the-target.md) has the options and figures.

## Tests
`TestMovesLeaveRoomForThePingsOfASlowHost` in `internal/keeper/repair`.
