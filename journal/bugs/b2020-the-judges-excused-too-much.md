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

## Fix in the check
| excuse | now |
|---|---|
| `no-room` | Only for a slot that has no host to go to |
| `just-back` | A fifth of a grace, which for a read is counted back from its end. A read could be excused for three graces |
| `speck` | Gone: the check's hosts are small enough to scrub within the deadline (B18). A slot with a flipped bit no longer counts as held for a store or `verify` |
| `no-quorum` | As in the drill |
| `no-keeper` | Only if the read needed a slow node. Any slow node used to do |
| `seats-lost` | Only after a lost catalog. Any lost quorum used to do |
| `half-away` | Unchanged: it is P28's scope |

## Tests
`stops_test.go` in `internal/drill/verdict`.

The records of 334 of CI's seeds at 75bacbbb were judged again, and all passed. They include 501 to 540, and all the others but 420 and 500 that have `shortage`, an `exodus` or `keeper-minority`.
Both seeds of `make promises` failed on four cores of a busy machine, with the drill's timers over a second late. The old judge found the same rules broken in those records.

The check [kept nine scenarios](../runs-of-the-check.md#under-narrower-excuses). In the record of `exodus`, with every `get` forged to fail, `just-back` excused 30 reads before, and 9 now.
In that of `thin-reader`, with an idle host forged in, `no-room` excused 488 slots before, and none now. No run or forgery has shown a difference for the other four.

Seeds 160 and 420 later broke `settled`, which had skipped such runs. Each ended with slots that only liars were free to take, and keepers went on trying those.
A move is now let pass while a file lacks a fit host and some host lies.
