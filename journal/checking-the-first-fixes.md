# Checking release 0.2.0 against 9bc13c75, and its first fixes

## The same fresh seeds on both
The work that became 0.2.0 had been seen by nobody but its authors, so it was first compared with 9bc13c75 on seeds 9500001 to 9500300 of the simulator, before any fix.
All 300 passed on each. At the 1.1% that the last check measured, 300 seeds can show only that it is not much worse.
