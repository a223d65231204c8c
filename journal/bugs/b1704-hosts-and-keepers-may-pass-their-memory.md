# B1704: a host in every flood at once, or a keeper with 60 million files, can pass its bound on memory

Status: open. Effect: requests.

## How it showed
A model that reviewed the known limits read it in the code and the measurements (P52, P80).

## Cause
A host's limits add up to 315 MiB, where it promises 256. No run has reached them all at once. A keeper with 60 million files was measured at 2.7 GiB, where 2.4 is promised.

## Why it is open
For hosts it takes one budget of bytes for all their limits, or about a third fewer turns, which would have to be measured in a storm. A keeper could collect garbage sooner, at a cost in processor. Neither was built.

## Tests
`TestAHostsLimitsAddUpToNoMoreThanItsBoundOnMemory` in `host` is expected to fail. The keeper's figure takes `drill scale growth`.

## Known issue
Allow a host 384 MiB, and such a keeper 4 GiB.
