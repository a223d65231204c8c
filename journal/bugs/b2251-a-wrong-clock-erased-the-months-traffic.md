# B2251: a clock that was wrong for a moment erased a host's traffic of the month

Status: fixed.

**Found by** a model that tested the core. A host that had used its `--traffic` started with its clock 60 days slow for two seconds, and then offered room again (P96).

**Cause.** `Month.Plus` began a new count whenever the clock showed any other month.

**Fix.** The host also keeps the month that its clock has left, and takes that up if the clock returns to it. A clock that goes back ends no month.
Traffic counts towards the month that the clock shows, so what moves while it is wrong is missed.

**Test.** `TestAWrongClockErasesNoTraffic`.
