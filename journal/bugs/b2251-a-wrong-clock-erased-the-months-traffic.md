# B2251: a wrong clock gave a wrong count of a host's traffic

Status: fixed.

**Found by** a model that tested the core. A host that had used its `--traffic` started with its clock 60 days slow for two seconds, and then offered room again (P96).

**Cause.** `Month.Plus` began a new count whenever the clock showed any other month.

## What was tried
The host also kept the month that its clock had left, and took that up if the clock returned. A clock that strayed into the next month then made that month begin too high, and two wrong months in a row still erased the count.
A month was then made to begin at zero if the clock ran into it within an hour of the last one's end. But a clock that was set back from February into January, and ran on, erased February's count: 1 byte of 911 was left.
In both cases the clock shows January, February, January and February, so no rule that goes by it gets both right.

## Fix
No date decides anything. The host counts its traffic for each day of running time, by the monotonic clock, and keeps the last 31 and the one under way. It offers the room that keeps that sum within the budget on every day to come.
A fixed period of 30 days was the other choice. But a calendar month would straddle two of those, and could so take more than the budget. Any calendar month lies within the moving window.
The totals that an earlier release saved are shared out over the days since their date.

P96 said "`host status` shows the month so far, across restarts". It now says "`host status` shows its last 31 days of running time, across restarts, whatever its clock says".

## Cost
The count never drops to zero, so a host that went over its budget waits up to 31 days for room, and not for the first of the month. One that is often off keeps to less than its budget in a calendar month.
The date in `since` is only shown, and is as wrong as the clock was. The saved state grows by up to 1 KB.

## Tests
In `host/traffic`: `TestAWrongClockChangesNeitherTheCountNorTheRoom`, `TestTrafficCountsForAMonthOfRunningTime` and `TestTheCountOfAnEarlierReleaseIsKeptForAMonth`.
