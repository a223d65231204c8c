# B1624: a slow host lost its seats when the keepers were cut off from many hosts

Status: fixed.

## How it showed
Found by the simulator. Seeds 57 and 262 broke `not-robbed` (P8, P33), after [B730](b730-hosts-that-answer-only-probers.md)'s fix.

## Cause
Probers wait two beats, so they missed the slow host, and a miss ended its doubt. In seed 262 a new keeper also gave it up at the doubt's limit, before its first answer could come.

## Fix
A miss does not end the doubt of a host that was slow before its silence, or was reached in it. A new keeper gives a host its grace unless probers reach it promptly.

## Cost
A host that dies during such a cut is gone only at the doubt's limit, which is 21 minutes from the start of the cut.

## Tests
`TestDoubtCoversASlowHost` in `judge`, and those seeds.
