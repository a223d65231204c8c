# B3890: drills add their round trip after hosts have timed the network, so long ones give figures that are too low

Status: partly fixed. Effect: tests. Not reproduced.

## How it showed
`drill links --cases big --link 25mbit --operator-link 250mbit --round-trip 240ms --mtu 9000` stored 1.5 MB/s, where 6.5 were expected. No link was full.

## Cause
The swarm started with no delay. A host remembers its shortest round trip to a keeper for ten minutes or more, so it took the added delay for a queue. Above 80 ms each way it then doubts its `--link`, and cuts its own limit.

## Fix
`drill links` now delays the network before any host starts. With a round trip of 180 ms a store then had the expected rate.

## Tests
None. The fault is in the order in which those drills set up a network namespace, which fake time does not have. It can be read in `peak.Run` and in `capLinks` of `drill/crowd`.

## Known issue
`drill storm`, `peak` and `crowd` still add `--round-trip` to a swarm that is running. Above 160 ms their hosts may slow themselves down. At 60 ms a real queue of 50 ms is enough for that, and not 80.
