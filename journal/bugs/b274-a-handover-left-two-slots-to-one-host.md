# B274: a handover could leave the last copies of two slots on one host

Status: fixed.

## How it showed
Found by the simulator: seed 71685 at 1f399a5, traced by a developer who wrote none of that code. A swarm had one host to spare, and a second copy of the keepers had made
two holders each rebuild the other's shelf beside its own. One of the two then deleted the shelf of its seat. Before that was noticed, it was told to hand its stray over to the other,
which so had the only copies of two slots outside the trash. The system's own act had put the file on one host fewer, against `kept`. No file was lost, and the seat was repaired a minute later.
Seeds 71676 and 71695 broke `kept` in the same way in a group that was not whole, where a repair began with the handover.

## Cause
A host that has two shelves of a group refuses to be a successor for the one that came second. It may be one for the first. The keeper proved only the seat that was handed over, and took
the catalog's word for the seat of the successor's stray.

## Fix
If the successor has a stray of the group, the holder of that stray's seat must prove its shelf too before the drop is signed (`checkSecondShelves` in `keeper/handover/handover.go`).
The keeper asks the successor about each spare that is recorded for it, and about each seat that is in trouble.
[B2820](b2820-a-handover-to-a-host-with-another-slot.md) has since moved this check, and its test, to the host.

## Cost
One call to the successor for each such seat, and a proof for each stray that it has. While such a proof fails, the handover waits, and so does a purge of that shelf. No repair waits for it.
A stray that no inventory has recorded yet, of a seat whose loss is unnoticed too, is still missed. The dropped shelf is then in the trash, and is a source for the repair.

## Tests
`TestNoShelfIsHandedOverToAHostThatStandsInForAnotherSeat` in `keeper/handover`. The three seeds pass at 1f399a5 with the fix turned on just before the drop, so that each run is the same until then.

## Attacked
By a model that wrote none of it, on real processes. The aim was a handover that waits for ever. After each of two runs of churn with old disks and one host to spare (see [B340](b340-an-old-disk-keeps-out-its-own-shelf.md)), no shelf was left over, and `host leave` ended in seconds.
The first case needs a second copy of the keepers, and was not run on real processes. Nor was a purge.

The fix changed `keepertest`'s fake host, which had claimed to have every shelf. That was wrong, and the tests are as strict: three faults planted in `handover.go` (no proof, no wait for the scan, no whole group)
each fail the same tests with the old fake and the new.

The same work let the simulator's judge pass a run that ends with a slot only on a stray, beside another slot. The old rule was wrong for seed 71741 at 1f399a5, where the swarm was short of hosts. But the new one was too wide:
it also passed a file on n−1 hosts when n were fit and one of those had only a stray, where a missing slot is not excused. It now needs the shortage too, `verdict_test.go` has that case, and the seed still passes.
