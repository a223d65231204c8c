# B1662: a store waits 30 seconds if a host goes silent just before its first proof

Status: limit.

## How it showed
`drill links` saw it in one store of 94. [The journal](../stores-pass-over-silent-hosts.md#what-is-left) has the trace, and four cures that were weighed.

## Why it is a limit
It breaks no promise: a fault may cost time (P9), and the store then succeeds. The other hosts have proved their slots by then, so a shorter wait would leave a spare copy for each brief outage (P26).
