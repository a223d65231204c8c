# B3020: a suspended host that serves again keeps its seats, though P224 says that they all move

Status: fixed. Effect: repair.

## How it showed
By reading, and then on fake time. A host held up all reads until it was suspended, and then served them. No other host was free for three graces. A deadline later it still had all its 19 seats, in 20 runs of 20.

## Cause
Only a dismissal kept a gone host from proving its shelves and coming back (`members/standing.go`).
In a pause every dismissal becomes a suspension, so a host could starve its readers, relent whenever it was suspended, and lose only the shelves that it was caught on.
P224 also counts the hour from any failed read, and `Offences.AddRead` counted it from the last offence. So failures at minutes 0, 4 and 63 suspended nobody.

## Fix
A suspended host cannot prove its way back during its hour, unless repairs had filled its link at every failure since (`Offences.BarReturn`). A failure counts as going on if it comes a grace after any other.

P224 gained one sentence, for the exception that is left: "If repairs had filled its link, it keeps those that have not moved once it serves again." Its other words are the same.
To move all of such a host's shelves would have repair feed itself.

## Cost
An honest host whose own traffic starves its readers twice in an hour loses all its seats, even if it recovers in between.

## Tests
`TestASuspendedHostHasAllItsShelvesMoved` in `internal/keeper/tests/repair`, and `TestWhatFailedReadsCostAHost` in `judge`.
