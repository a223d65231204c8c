# B2841: a host was blamed for a queue that the keepers' own rebuilds had filled

Status: fixed.

## How it showed
Found by reading the code, after hosts in the simulator were seen with up to 47 rebuilders waiting (P6).

## Cause
Late shares were excused only if the host's own keeper had a storm among its own groups. Other keepers' rebuilds, and a loss just too small for a storm, fill a link as well.

## Fix
A keeper counts the signed orders, of any keeper, for which a host is a source. [The journal](../repair-must-not-feed-itself.md) has the figures.

## Cost
A host that starves only rebuilders is judged once it helps fewer of them. Until then `status` warns of the open complaint.

## Tests
`TestAHostWhoseQueueOtherKeepersRebuildsHaveFilledKeepsItsSeat` and `TestRepairsSpareAHostThatServesNobodyOnlyItsDismissal` in `audit`, and `TestOnlyOtherHostsStandingOrdersFillALink` in `load`.
