# B5620: the check said that its own setup had failed, when the product had lost files

Status: fixed.

## How it showed
A model ran `terms` on a build that was spoiled to end permanent groups. The story saw permanent slots go from its 120th second on. But a late step then failed for want of those files, and the run printed `SETUP FAILED` and exited 2.

## Cause
`check/run` judged no record of a story that had been cut short.

## Fix
It judges what was recorded. If a promise was broken, that is the verdict. Otherwise the run still counts for nothing.

## Tests
The same spoiled build, in [the runs of the check](../runs-of-the-check.md#terms).
