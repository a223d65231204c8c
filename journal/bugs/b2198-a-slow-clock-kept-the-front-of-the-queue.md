# B2198: a writer with a slow clock went before those that waited for a name

Status: fixed.

## How it showed
A model gave the clue from reading, and a test of the queue showed it. It was not run on real processes.

## Cause
Turns went by the writers' clocks, so that all keepers would agree on their order.

## Fix
They go first by the version that was the latest when the writer came. So one that has just written goes behind those that waited for it. A turn costs one more call.

## Tests
`TestAWriterWithASlowClockDoesNotKeepTheFrontOfTheQueue` in `internal/keeper/names`.
