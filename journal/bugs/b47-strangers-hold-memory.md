# B47: idle connections made a node refuse every large reply, and joins filled a keeper's memory

Status: fixed.

## How it showed
Sixteen connections each announced a look-up of 16 MiB, and sent a byte now and then. `verify` then failed for everyone.
And 37,000 joins from 200 addresses, all of which had hung up, took a keeper from 60 to 1,107 MiB.

## Cause
A request was charged at the size that it announced, which could be as large as its reply, to one budget that all callers but keepers shared.
A join outlives its caller by up to a grace, and was bounded only for each address.

## Fix
- Anyone's request is at most 64 KiB, but for two in which a host lists its shelves.
- Operators have a budget of their own, by key, and the admin needs none. Strangers share theirs by address. Nobody may hold over half of a budget,
  and when it is spent the one who holds most loses its oldest call (`rpc/large.go`).
- At most 2,048 joins are under way. There is as much room again for the first of each address, and for one from each host with seats.

## Cost
A node may hold 512 MiB of large messages, where it held 256. A host that is refused joins a little later.

## Tests
`TestAStrangerCanAnnounceOnlyASmallRequest`, `TestCallersThatStallLargeMessagesShutOutOnlyThemselves` and `TestJoinsThatWaitForTheirCallBacksAreBounded`.

## Attacked
A second model reran the idle connections on real processes, and saw the tests fail without the bound on joins, and without the hang-up. Nothing broke, but by the code no host has seats
after a lost catalog, so a stranger who calls from about 2,048 addresses can then take all the room for joins.
