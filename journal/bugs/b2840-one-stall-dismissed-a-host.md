# B2840: one stall got an honest host dismissed for a day, and its repair overloaded the next

Status: fixed.

## How it showed
Under homes' outages on full links, 10, 24 and 31 honest hosts of 60 were dismissed in three runs (P6). One went from one failed read to three in 42 ms.

## Cause
Up to six checks of a host run at once, and each that failed was an offence. Nothing limited how many hosts could be dismissed.

## Fix
Failed reads within a grace are one offence. A host that goes on failing is suspended, which moves its seats as soon as before. Dismissals pause while hosts with 5% of the bytes are shut out. [The journal](../repair-must-not-feed-itself.md) has the figures.

## Cost
A host that starves its readers, and whose seats all move within a grace, or whose link repairs fill, is shut out for an hour and not for a day. For the rest of that day it is the last choice for new shelves. One that several readers complain of at once keeps its other seats for a grace longer.

## Tests
`TestOneStallIsOneOffenceAndAHostThatGoesOnIsStillDismissed` and `TestDismissalsPauseWhenManyComeAtOnceAndSeatsStillMove` in `audit`, and `TestWhatFailedReadsCostAHost` in `judge`.
