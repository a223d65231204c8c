# B2843: test reads filled slow links, and each that was late ordered another

Status: fixed.

## How it showed
In the simulator, on 1.5 Mbit/s with a deadline of 40 s, uplinks were 90% busy in the calm. In two minutes 276 routine reads ran out of time, and the keeper repeated each.

## Cause
A routine read has the same size on any link, and goes ahead of repair there. It was shortened only in a storm of the host's own keeper.

## Fix
Reads of whole batches get a sixteenth of a typical link, and the others read one stripe. All are short for a host whose link repairs have filled, if whole ones would take a hundredth of it. [The journal](../repair-must-not-feed-itself.md) has the figures.

## Cost
Where a link is that slow, a host that serves only short reads is found later. At the default deadline that is below 330 kbit/s in the calm.

## Tests
`TestRoutineProbesOfWholeBatchesKeepToAShareOfASlowLink` in `audit`.
