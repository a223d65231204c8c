# B2251: a host's traffic is not counted against `--traffic` if its clock showed another month at the time

Status: partly fixed. Effect: requests.

**Found by** a model that tested the core. A host that had used its `--traffic` started with its clock 60 days slow for two seconds, and then offered room again (P96).

**Cause.** `Month.Plus` began a new count whenever the clock showed any other month.

**Fix.** The host also keeps the month that its clock has left, and takes that up if the clock returns to it. A clock that goes back ends no month.
Traffic counts towards the month that the clock shows, so what moves while it is wrong is missed.

**Test.** `TestAWrongClockErasesNoTraffic`.

## What is left
A model that wrote none of the fix reopened this. The traffic that is missed makes `host status` wrong (P74, P96). Expected failure: `TestTrafficUnderAWrongClockCountsOnceItIsPutRight`.
