# B56: Go's race detector crashed in tests on fake time
Status: fixed.

## How it showed
`make race` ended now and then in a segmentation fault inside the runtime, with no race reported: 2 of 5 runs of a dozen of the keeper's tests.

## Cause
In Go 1.26 all timers of a `synctest` bubble fire under one context of the race detector. A channel's timer that has already expired is fired by
whichever thread receives from it, so two threads can use that context at once. This is golang/go#78156.

## Fix
`make race` builds with a copy of `runtime/time.go` in which such a timer uses its own thread's context, as it does outside a bubble. Go's installation is not changed.

## Cost
`go test -race`, run by hand, can still crash. Use `make race RACE=./some/package`.

## Tests
`TestManyGoroutinesCanFireExpiredTimersAtOnce` in `internal/sim/simtest` crashes without the patch, and passed 10 runs of 10 with it.

## Attacked
A second model planted eight data races on fake time, around sleeps, timers that had expired, and contexts. Each was reported as often with the patch as without, and `make race` failed.
