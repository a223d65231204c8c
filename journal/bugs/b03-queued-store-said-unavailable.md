# B3: a store that timed out in its own client's queue said `unavailable`

Status: fixed.

## How it showed
`TestAStoreThatNeverHadItsTurnIsBusy` failed in 11 runs of 200 under the race detector. The store had never reached a keeper,
and the keeper was in good health, yet the error was `unavailable: no keeper could answer in time`. It should be `busy`.

## Cause
There were two races, each between the end of a store's time and another event at the same instant.
1. A file that had joined a batch saw the batch end, and did not record that it had only been queued.
2. Stores that begin together time out together, and so free their places just as the waiting ones give up. A waiting store could
   then take a place, offer its file under a context that had ended, and blame the keeper.

## Fix
A file that its batch did not store goes through the limiter again, which records the wait. The limiter gives no place to a store whose
time has run out (`client/upload/limiter.go`).

## Cost
None.

## Tests
`TestAStoreThatNeverHadItsTurnIsBusy` is unchanged, and passes 200 of 200 under the race detector. `TestAStoreWhoseTurnComesTooLateIsBusy`
makes the second race 200 times, and failed in every run without the fix.

## Attacked
A second model undid the limiter's check, and `TestAStoreWhoseTurnComesTooLateIsBusy` fails. Nothing else was tried.
