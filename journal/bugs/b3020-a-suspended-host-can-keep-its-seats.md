# B3020: a suspended host that serves again keeps its seats, though P224 says that they all move

Status: open. Effect: repair.

## How it showed
By reading, and then on fake time. A host held up all reads until it was suspended, and then served them. No other host was free for three graces. A deadline later it still had all its 19 seats, in 20 runs of 20.

## Cause
Only a dismissal keeps a gone host from proving its shelves and coming back (`members/standing.go`). That is meant, and the volunteers' guide says it, but P224 does not.

## What is left
After two offences it spares an honest host, and the old rule took no seats by then either if the failures were of two shelves. But in a pause, or on a link full of repair, every dismissal becomes a suspension.
So those spare more than the day's exclusion: a host can starve its readers, relent whenever it is suspended, and keep the seats that have not moved. It loses only the shelves that it is caught on. That round was read from the code, and not run.

One fix is a state for a dismissal that was spared its day, from which a host cannot come back until its seats have moved. P224 should then say that a host with fewer offences may.

P224 also counts the hour from any failed read, and `Offences.AddRead` from the last that counted as an offence. So failures at minutes 0, 4 and 63 suspend nobody. That too is from reading.

## Tests
`TestASuspendedHostHasAllItsShelvesMoved` in `internal/keeper` is an expected failure.

## Known issue
A host that is suspended for failing its readers keeps the shelves that have not moved if it serves again. While dismissals are paused it can do that repeatedly.
