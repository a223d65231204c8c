# B1620: a keeper with no session named a busy processor, and not its slow disk

Status: fixed.

## How it showed
Found by a model that ran the keeper's tests on a busy machine. `TestAKeeperWithNoSessionSaysThatItsDiskIsSlow` failed once, as `status` said "paused, or short of processor". It passed 150 times alone.

## Cause
`WhyNoSession` named only the first of the two causes. The keeper had found itself overloaded because `cpu.Overloaded` reads the run queue of the whole process, which tests share.
It named its processor in none of 20 runs alone, and in the one run beside a test that started 512 goroutines at once.

## Fix
It names both.

## Tests
That test, which cannot be made to fail at will.
