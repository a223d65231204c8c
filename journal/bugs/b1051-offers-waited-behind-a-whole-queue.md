# B1051: an offer waited behind all of another operator's

Status: fixed.

## How it showed
By reading, and then on fake time. One operator offered 256 large files, and gave up each ticket as it came. Another's small file waited over four minutes for its turn, where an offer is `busy` after 15 seconds. That breaks P65.

## Cause
When [offers wait for hosts' links](../a-flood-of-stores.md), the operator that is sending least goes first, and otherwise the oldest offer. But a ticket keeps the next waiting even after it has ended.
So an operator whose tickets end within that time, as an honest one's can when the other keepers are idle, was never sending, and always had the oldest offer.

## Fix
An operator that is given a turn has its other offers put behind everyone else's.

## Tests
`TestAnOperatorWhoseTicketsEndAtOnceHoldsUpNoOther` in `keeper/intake` fails without the fix.
