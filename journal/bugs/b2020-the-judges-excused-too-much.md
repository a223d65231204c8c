# B2020: the judges' excuses were wider than their reasons

Status: fixed.

## How it showed
A model that reviewed the tests saw the repair clock stand still for up to two thirds of a failing run.

## Cause
While fewer than n hosts were fit, the drill's judge stopped one clock for the whole swarm. Only `repaired` asked whether a slot had a host to go to. Other excuses had outlived part of their bugs.

## Fix in the drill and the simulator
| rule | now, while fewer than n hosts are fit |
|---|---|
| `readable`, `liars-caught`, `one-copy`, `space-back`, `warned`, `kept` | Their times run |
| `denied` | A revoked key's store must be denied. One over quota may still be `busy` |
| `not-robbed` | A cause to move a seat lapses after a deadline, unless that slot had no host to go to |
| `settled` | It applies. Status may count a file's slots as lost if one had no host to go to |
| `bounded` | Proofs must go on, unless most hosts can give none |

Without a quorum, a silent host's slot must be copied within the deadline, as far as [B51](b51-nothing-without-keepers.md) is fixed.

One case is looser. `kept` takes a successor for seated once it has had its slot for a grace, and that grace now also runs while hosts are few.

## Tests
`stops_test.go` in `internal/drill/verdict`.

The records of 226 of CI's seeds at 75bacbbb were judged again, and all passed. They are 501 to 540, and mostly those with `shortage`, an `exodus` or `keeper-minority`.
Both seeds of `make promises` failed on four cores of a busy machine, with the drill's timers over a second late. The old judge found the same rules broken in those records.
