# B2051: a host is replaced after two short outages, if its keeper restarted in between

Status: limit.

## How it showed
A model that checked the fix of [B1311](b1311-restarts-and-a-scan-add-up.md) read it among that fix's costs, and showed it on fake time (P33). A host was down for four minutes, up for 37 s while the keeper was down, and down for four more.

## Cause
A keeper carries on with a silence that was saved under 75 s ago. Until the host answers, it cannot know of a return within that break.

## Fix
A silence is handed on only by a keeper that took the host over when it was silent already (`ConfirmedSilence` in `keeper/judge`). So one restart begins the grace again, as in 0.1.0, and many cannot put the verdict off beyond two graces.

## What is left
A return within the second break of one silence is still missed. So is one within a running keeper's break of under 75 s, as in 0.1.0.
From the second break on, a keeper whose clock is up to 75 s ahead of the last one's also shortens the grace by that much.
A dead host looks the same to those keepers, and a late repair is worse than a needless one. Only other hosts could witness the return. To give the seats back afterwards would take them from another honest host.

## Why the rest is a limit
No keeper runs during a break, and hosts call each other only on a keeper's order. So nobody sees a return that lies wholly within a break, and keepers know just the same of that host as of one that stayed dead.
If they join the silences across breaks, the first host loses its seat (P33). If they begin again at each break, keepers that restart every few minutes never repair the second (P4). They join them from the second break on, as the smaller harm.
To tell the two apart, hosts would have to watch each other while no keeper runs, which is a new feature.

A model that tried to break this argument, by reading, found that it holds.

## Cost
One restart of a dead host's keeper can again delay its repair by up to a grace.

## Tests
In `internal/keeper/tests/repair`, `TestTwoSilencesAreNotJoinedAcrossAShortBreakOfTheKeeper`. Expected failure: `TestTwoSilencesAreNotJoinedAcrossTheKeepersSecondBreak`.
