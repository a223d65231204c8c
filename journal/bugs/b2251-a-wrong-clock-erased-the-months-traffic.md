# B2251: if a host's clock strays into the next month and returns, that month's traffic is counted too high

Status: partly fixed. Effect: requests.

**Found by** a model that tested the core. A host that had used its `--traffic` started with its clock 60 days slow for two seconds, and then offered room again (P96).

**Cause.** `Month.Plus` began a new count whenever the clock showed any other month.

**Fix.** The host also keeps the month that its clock has left, and takes that up if the clock returns to it. A clock that goes back ends no month.
A first fix dropped what had moved while the clock was wrong, as a second model found. That is now added.

**Test.** `TestAWrongClockErasesNoTraffic`.

## What is left
A clock that strays into the next month and returns makes that month's count begin too high (P74, P96), so the host takes fewer shelves than it could.
Expected failure: `TestAMonthThatTheClockOnceStrayedIntoBeginsAtZero`.

A later model showed that two different wrong months in a row still erase the count, since only one is remembered. Expected failure: `TestTwoWrongMonthsInARowEraseNoTraffic`.

## What was tried
A month was made to begin at zero if the clock ran into it within an hour of the last one's end. That mended the first case for a running host.
But a clock that was set back from February into January, and ran on, then erased February's count: 1 byte of 911 was left (`TestASlowClockThatRunsBackIntoTheMonthErasesNoTraffic`). It was not kept.

In both cases the clock shows January, February, January and February, so no rule that goes by it alone gets both right. A fix needs another clock, such as the keepers'.
Until then the count errs high, which is also why the second fix stays. Too high a count costs the swarm one host's new shelves for a month at most, and too low a one can cost the volunteer money.
