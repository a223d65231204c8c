# B1620: a keeper with no session named a busy processor, and not its slow disk

Status: fixed.

## How it showed
Found by a model that ran the keeper's tests on a busy machine. `TestAKeeperWithNoSessionSaysThatItsDiskIsSlow` failed once, as `status` said "paused, or short of processor". It passed 150 times alone.

## Cause
`WhyNoSession` named only the first of the two causes. Why the keeper had found itself late or overloaded was not traced.

## Fix
It names both.

## Tests
That test, which cannot be made to fail at will.
