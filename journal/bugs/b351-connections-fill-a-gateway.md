# B351: a flood of connections took a gateway past its bound on memory

Status: fixed.

## How it showed
3,000 connections, each with an unfinished request of 3,800 short header fields, took a gateway with default settings to 1,348 MiB. 19,900 that rested after one request took it to 402 MiB.
That breaks P52 and P67. Found by a model that tested the gateway, and wrote none of the code.

## Cause
Transfers were bounded, and connections were not. And 20 KiB of short fields take over 400 KiB once they are parsed.

## Fix
A gateway accepts 320 connections more than it has turns for transfers, which makes 512 by default. While one more waits, none is kept open between requests. Headers may take 8 KiB.
The worst such flood now peaks at 117 MiB. Together with 128 stalled downloads and 64 uploads it peaked at 417 MiB.

## Cost
A larger crowd waits to be accepted, and has to connect again for each request. Connections that stall keep others waiting (B421).
A request with over 8 KiB of headers gets 431.

## Tests
`TestUnfinishedRequestsAreBoundedInNumberAndSize` and `TestConnectionsThatRestKeepNoOtherWaiting`, in `internal/app/gateway`.

## Attacked
A second model that tested the clients, and wrote none of the fix, found that 3,000 connections at rest kept nobody waiting, but that silent ones did, for far longer than this entry said (B421).
520 that pipelined requests and read no reply kept nobody waiting. No such run took the gateway over 52 MiB. The tests pass as another user than root.
