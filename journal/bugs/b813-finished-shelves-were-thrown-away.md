# B813: a finished shelf was thrown away if the catalog could not be written just then

Status: fixed.

## How it showed
One host of 24 was killed. Once rebuilds had begun, two keepers of three were paused for 12 s. All six shelves that hosts had finished meanwhile were rebuilt again elsewhere,
and 9.1 bytes were sent for each byte lost.

## Cause
Any failure of the swap ended the move, and the keeper then told the host to forget its order. The next move drew a host at random.
Even a standing order was resumed only on a host that the planner would have preferred anyway, and under load none is preferred, since all answer late.

## Fix
Only a verdict ends an order: the shelf has its seat, or is not wanted, or its host has failed. After the keeper's own trouble the order stands, and this keeper or the next
resumes it, however slow, busy or full the host is. A host that seems to fail while its keeper has no session is not blamed.
A keeper that takes over a group first waits for news of the hosts' orders.

In eight such runs none of 51 finished shelves was rebuilt again.

## Cost
A group's repairs start 20 s later after a change of its keeper. A resumed host reads its shelf once more, and proves it again. If the seat no longer needs the shelf, the host remembers the order for a deadline.

## Tests
`TestAShelfThatIsFinishedWhileTheCatalogTakesNoWritesGetsItsSeat` in `internal/keeper/tests/repair`, and `takeover_test.go` in `repair`.
