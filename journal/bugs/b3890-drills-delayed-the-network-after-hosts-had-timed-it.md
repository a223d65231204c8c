# B3890: drills add their round trip after hosts have timed the network, so long ones give figures that are too low

Status: fixed.

## How it showed
`drill links --cases big --link 25mbit --operator-link 250mbit --round-trip 240ms --mtu 9000` stored 1.5 MB/s, where 6.5 were expected. No link was full.

## Cause
The swarm started with no delay. A host remembers its shortest round trip to a keeper for ten minutes or more, so it took the added delay for a queue. Above 80 ms each way it then doubts its `--link`, and cuts its own limit.

## Fix
`drill links` first delayed the network before any host starts. With a round trip of 180 ms a store then had the expected rate.
`storm`, `peak` and `crowd` now do the same, through one function, `netns.Network.Begin`. They add the links' caps once the hosts have their addresses.

## Tests
None. The fault is in the order in which those drills set up a network namespace, which fake time does not have.
Each of the three ran to its end after the change, on two cores, with 20 to 26 hosts and a round trip of 100 or 180 ms. Their figures were not compared with those from before.
