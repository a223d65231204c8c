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

A later model showed that two different wrong months in a row still erase the count, since only one is remembered. That has no test.
