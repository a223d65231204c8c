# B2051: two short outages of a host cost it its seats, if it was back only while its keeper restarted

Status: open. Effect: repair.

## How it showed
A model that checked the fix of [B1311](b1311-restarts-and-a-scan-add-up.md) read it among that fix's costs, and showed it on fake time (P33). A host was down for four minutes, up for 37 s while the keeper was down, and down for four more.

## Cause
A keeper carries on with a silence that was saved under 75 s ago. Until the host answers, it cannot know of a return within that break. It could give the seats back then, which has not been tried.
The fix of B1311 stays, since a late repair is worse than a needless one.

## Tests
Expected failure: `TestTwoSilencesAreNotJoinedAcrossAShortBreakOfTheKeeper` in `internal/keeper`. With a break of 75 s the host keeps its seat.
