# B3251: behind a link that drops large packets, calls hung for over twelve minutes and then blamed hosts

Status: fixed.

## How it showed
A router dropped packets of over 1,420 bytes and sent no ICMP, as a badly set tunnel does. `get` of 3 MB exited 4 after 760 s, and `put` of 1 MB exited 5 after 864 s.

## Cause
Our handshakes fit in small packets, so every host was reached, and every transfer then stalled. Linux does not probe for the path's size by default.

## Fix
A call to a public address asks for segments of 1,220 bytes, which bounds both directions. Behind the same router both commands then took 0.2 s.

We did not build a switch to small packets after a stall. A stall has many causes, so a busy node would nearly always have switched. And each caller of a host on such a link would fail once first, which can count against that host.

## Cost
By count, a link of Ethernet carries 93.1% of payload where it carried 94.1%. The drills run on loopback addresses, so their figures do not show that.

## What is left
The bound is not set for private addresses, whose network is the admin's own and may have jumbo frames, nor between etcd's members. A caller that does not run Linux relies on its system's probing.

## Tests
`TestOnlyCallsOverTheInternetUseSmallPackets` in `rpc`.
