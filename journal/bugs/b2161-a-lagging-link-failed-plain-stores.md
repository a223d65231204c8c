# B2161: while a keeper's link lagged, one busy client's stores failed

Status: fixed.

## How it showed
A model that checked the fix of [B1705](b1705-admission-ignores-processors.md) found it on fake time (P28). Pings took 80 ms longer than before, and 43 of 64 stores ended as `busy` on idle hosts. No release had it.

## Cause
The keeper took late pings and 16 waiting offers for a flood, and gave out one ticket in 8 s. An offer waits 15 s at most.

## Fix
That pause is undone, and B1705 was mended in another way. [The journal](../a-flood-of-stores.md#why-the-pause-was-undone) has the cost, and two milder forms that were tried.

## Tests
`TestOneBusyClientIsNotTakenForAFloodWhileTheKeepersLinkLags` in `internal/keeper/tests/store`.
