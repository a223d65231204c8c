# B1: the drill's judge raised false alarms
Status: fixed.

## How it showed
Seed 4 of `make promises` failed CI now and then: once with `repaired`, `liars-caught` and `warned` at f0f747d, and once with `placed` on the code
that became 045acc2. The record of that last run was not kept, so its cause is inferred, and not known. Simulator seed 600220 broke `space-back` at 045acc2.

## Cause
1. The judge guessed which copy of a file had been acknowledged, and took a failed try for it.
2. A host counted as surely down, or surely lying, from before the drill had made it so. If the drill was held up in between, a store of
   that moment broke `placed`.
3. A slot that was stored and handed over between two sweeps of the disks was never seen, which also broke `placed`. The black-box check
   showed this on `mixed`, seed 101, at 045acc2: a damaged shelf went to the trash 0.6 s after a store. Either 2 or 3 explains CI's failure.
4. The drill's hostile operator has random slots proved. A host then rightly keeps even a slot of an abandoned store, which broke `space-back`.
5. A host renames the files in its trash as they age, and a sweep can miss one just then. The next sweep finds it, but the last had no next, so seed 41001
   broke `trash` at 418c853. Its disks were not kept, so this is inferred: the file was just due for its new name, and four others had been missed and found again within 25 s.

## Fix
1. The client reports the group, offset and hosts that it confirmed, and the judge holds each of those hosts to its slot.
2. A fault is sure only from the end of the step that begins it.
3. A slot that is first seen in the trash was on its shelf since the last sweep. It is held to `kept` and `trash` like any other.
4. Those requests are in the record. Such a slot may stay only if `status` counts it. Seed 600220 then passes, with the same checksum.
5. The ledger sweeps again if its last sweep missed anything in the trash.

A seed that fails now prints its violations, so that they outlast the machine.

Two more changes were proposed, and not made. One would date a second loss of a seat to a trickling host afresh. That would let a host that fails
its readers have the same seat again and again, so `repaired` stays strict, unless the catalog was lost in between ([B5](b05-seeds-that-did-not-replay.md)). The other would let a seat pass through any twin between two reports,
and no run has needed it since.

## Cost
None to the product, but for the copy in each acknowledgement.

## Tests
`TestVerdicts` in `internal/drill/verdict` has a story for 1, 3 and 4, each beside a planted fault that must still be caught.
`TestALastingFaultIsSureOnlyOnceItHasBegun` in `internal/drill/promises` is for 2, and
`TestTheLastSweepTellsARenamedFileFromADestroyedOne` in `internal/drill/ledger` for 5.

## Attacked
A second model spoiled 48 acknowledgements in real records in eight ways, and built products that skip the first proof, name the wrong hosts, or free nothing. The judge caught each.
The flood stores the same files from its own process as it did before, and the last reading fetched all 2,700 of them.
