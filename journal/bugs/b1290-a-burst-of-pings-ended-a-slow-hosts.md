# B1290: a burst of pings ended one of a slow host's

Status: fixed.

## How it showed
With 40,000 hosts on 16 keepers, and 2,000 of them frozen, a keeper ended one ping of a host that took 7 s. The host lost nothing by it.

## Cause
That run did not record it, but a test of the budget shows this one. Each call that found the budget full ended one that was over two beats old.
A keeper sends a tick's pings together, so they could outnumber all the old pings of its frozen hosts. The next to go was then that of a host that was only late.

## Fix
An eighth of a budget's calls may be old. That is 192 pings, so each of 125 frozen hosts is cut down to one or two, and nobody else loses any.

## Tests
`TestABurstOfCallsEndsStalledOnesAndSparesASlowPeers` in `internal/rpc`.
