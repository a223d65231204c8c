# B740: a handover through a chain of strays could put a file on one host fewer

Status: fixed.

## How it showed
Found by the simulator: seed 102817 at 6c635dc broke `kept`. A second copy of the keepers had made two holders rebuild other seats beside their own. Host A had seat 2 and a stray of seat 0.
Host B had seat 0 and a stray of seat 5, whose holder was dead. To make room for a repair of seat 5, host C handed its stray of seat 2 over to A. Slots 0, 2 and 5 were then on two hosts, where they had been on three.
No slot was lost. The dropped shelf was in the trash, and C had rebuilt slot 5 within a tenth of a second.

## Cause
The fix of [B274](b274-a-handover-left-two-slots-to-one-host.md) went one step. It had B prove seat 0, and did not ask whether B stood in for another seat in its turn.

## Fix
`checkSecondShelves` in `keeper/handover/handover.go` follows the chain to its end, and looks at each seat once.
[B2820](b2820-a-handover-to-a-host-with-another-slot.md) has since moved this check, and its test, to the host.

## Cost
The calls and the proof of B274, for each further link. A handover whose successor has one shelf of the group costs nothing more. No repair waits for it: the host keeps both shelves.
What B274 misses is still missed: a stray that no inventory has recorded, of a seat that seems sound.

## Tests
`TestNoShelfIsHandedOverThroughAChainOfHostsThatStandIn` in `keeper/handover`. The seed passes at 6c635dc with the fix turned on just before the drop, so that the run is the same until then.
It has not been run on real processes.

## Attacked
By a model that wrote none of the fix, on real processes, for side effects only: no chain of strays was set up. Under load, three of seven hosts were killed and started again every few seconds for a minute, and then one left.
In three runs, with 186 drops, no fetch failed and every file ended on five hosts. In one, `host leave` stopped at a shelf with an unlisted slot, as the runbook says it does after an abandoned store.
