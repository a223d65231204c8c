# B421: stalled connections shut everyone out of a gateway

Status: fixed.

## How it showed
A stranger opened connections once, and left them. Then came an upload with the token, and a download. The fix of B351 caused this, and it breaks P12. Found by a model that tested the gateway, and wrote none of the code.

| connections | wait before | after |
|---|---|---|
| 500, silent | 0.1 s | not run |
| 3,000, silent | 49 s | 9 s |
| 1,100 that announced a body and sent none | no answer in 100 s | 3 s |
| 3,000 of those | not run | 9 s |

## Cause
Each 512 kept their places until they timed out, for ten seconds or a minute, and then the next 512 in the kernel's queue had their time.

## Fix
While a connection waits to be accepted, any that has stood for two seconds outside a transfer is closed. A request that waits for a turn counts as a transfer, and a download sends its last bytes within its turn.
A slow upload and a slow download of 60 MB both came whole while 2,000 silent connections were opened every ten seconds.

## Cost
At a full gateway, a caller that takes two seconds over its headers, or over the dashboard, is cut off. Each 512 stalled connections still cost those behind them two seconds,
and requests that wait in vain for a turn keep their places for five. A public gateway needs a proxy that limits each address.

## Tests
`TestConnectionsThatStallOutsideATransferMakeWay` and `TestASlowTransferDoesNotMakeWay`, in `internal/app/gateway`.

## Attacked
By a model that tested the fixes, and wrote none of them, on real processes.
- Downloads of a small file that announced a body kept every turn, which this fix caused: B462.
- Behind 1,100 uploads with no token and no body, or 1,100 callers that sent many requests and read nothing, an upload and a download took 3 s at most.
- With B462's fix and 3,000 silent connections, a chunked upload that paused for 3 s at a time came whole. So did two downloads of 6 MB that paused for 2.5 s, and a short range.
- The change to `TestUnfinishedRequestsAreBoundedInNumberAndSize` left no test of the ten seconds for headers. `TestHeadersHaveTenSecondsAtAGatewayThatIsNotFull` is now that test.
