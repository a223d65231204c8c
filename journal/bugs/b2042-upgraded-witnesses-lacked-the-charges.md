# B2042: after an upgrade, a lost catalog still forgot what operators had used

Status: fixed.

## How it showed
A model that tested the fixes found it on real processes, in 2 runs of 2. A network of 779d6422 was upgraded, the keeper first. No store followed, and the catalog was lost.
All counts were zero, and stores over quota were taken (P62, P248).

## Cause
The keeper sent the pages of charges once, to old hosts that ignored them. It sent them again only when one changed. A witness that lost its disk was left without them in the same way.

## Fix
At each beat, one keeper calls every witness that answers and may lack a page: one that has not saved the latest, has changed its protocol, or has not been called for a deadline.
If the reply shows a restart, the next call brings all pages.

## Cost
An idle witness gets one more ping in each deadline. One that loses its disk in an idle network lacks the pages for up to about that long.

## Tests
`TestWitnessesThatRestartWithoutTheChargesAreGivenThemAgain` in `internal/keeper/tests/store`.
