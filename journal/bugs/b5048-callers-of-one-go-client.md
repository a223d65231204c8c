# B5048: in Go, a call could take another caller's failure, outlast its context, or conflict with its own base

Status: fixed.

## How it showed
A model that tested the Go package found four cases against real processes.
1. Two goroutines shared a `Name`, and one kept trying a write that was too large for the quota. Of the other's 20 empty keys, 10 were `denied` (P196, P197).
2. A client lost its link for 10 s. A read with a deadline of 60 s failed after 2.8 s, since another with no deadline was reading the same pack (P198).
3. `PutFile` of a named pipe whose writer was quiet had not returned 38 s after its deadline (P201).
4. A `Transaction` whose base came from another `Name` value failed with `ErrConflict` at every try, though nobody had written since (P607).

## Cause
1. The writes that share a version all got its error.
2. Those who waited for a load got the loader's failure, though the loader's context had decided how soon it gave up.
3. It blocked in the open or in a read, and looked at its context only between reads.
4. The commit began from the last version that its own `Name` had seen, and took the differences from that older one for another writer's changes.

## Fix
1. If a shared version is denied before any commit was tried, each of its writes is tried alone (`writeQueue.repeatAlone`). Removals still go on together, as they need no quota.
2. A read that would have waited longer than the loader loads for itself (`patienceOf` in `names/cache.go`).
3. The end of the context ends the wait for a writer, and sets the pipe's read deadline (`client/pipe.go`). `PutStream` now says that a reader which blocks is the caller's to close.
4. The commit reads the head first, if the version that it knows is older than the base.

## Cost
Beyond the quota, each write that shared a version makes one more offer. An open that is given up keeps a thread until the pipe gets a writer.
Go gives a pipe no read deadline on macOS, so there only the open is ended. That was not run.

## Tests
`TestAWriteIsNotDeniedForAnotherThatSharesItsVersion` and `TestATransactionTakesABaseThatItsNameHasNotSeen` in `internal/keeper/tests/names`,
`TestAReadSharesTheFailureOnlyOfOneThatWaitedAsLong` in `internal/client/names`, and `TestPutFileOfAQuietPipeEndsWithItsContext` in `client`.
