# B1703: a keeper ran out of ports in a storm

Status: fixed.

## How it showed
In [a storm at the target's size](../status-stores-and-pings-at-the-target.md#what-is-left), 30,000 moves failed, mostly with `bind: address already in use`.

## Cause
A socket that is bound to a source address takes a port for itself, whoever it then calls, and keeps it for a minute after the call.

## Fix
On Linux such a socket gets its port when it connects (`IP_BIND_ADDRESS_NO_PORT`, in `rpc.dialTCP`). In a network namespace with 100 ports, 100 calls of 300 to different peers connected before the fix, and all 300 after it. The storm was not run again.

## Tests
`TestASocketWithASourceAddressGetsItsPortOnlyWhenItConnects` in `rpc`.
