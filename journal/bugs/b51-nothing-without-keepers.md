# B51: with no keeper nothing is repaired, so a large network starts to lose files after two or three days

Status: partly fixed. Effect: loss.

## How it showed
With all keepers stopped and every host running, `get` exited 4 (`unavailable`). With two keepers of three stopped, a dead host's slots
were still not rebuilt two deadlines later. Promises P3 and P4 have no such exception. `make check` counts the second under the
excuse `no-quorum`. Neither test below finds a wrong answer, and both find that all goes on once the keepers are back.

## Cause
Only a keeper knew which hosts have a file. Only a write to the catalog gives a seat, and that takes a majority of its members.

## Fix
Reads need no keeper now: a reader [asks the hosts](../reads-without-keepers.md). [B895](b895-limits-of-reads-without-keepers.md) has the limits of that.

While any keeper runs, it has lost shelves [copied without a quorum](../copies-without-a-quorum.md). With two keepers of three killed, and then a holder, its slots were on other hosts after 13 s, at a deadline of 30 s.
Such a keeper also challenges every shelf and copy once a period, and has those copied that fail or get no answer (`stopgap/audit.go`). It names its copies to readers, so a file that has outlived most of its holders can be read.

## What is left
- **With no keeper at all, nothing is rebuilt.** A host takes a shelf only on a keeper's signed label, which is what keeps strangers from filling its disk and from choosing their groups (P58, P69).
  Hosts would have to challenge each other and choose successors, which free keys could steer. That is a new design, and has not been built.
- Without a quorum no host can join, and the copies stop when a quarter of the free room is used, or half of the shelves are out of reach. One keeper cannot challenge a large network in a period.

**What waiting with no keeper risks.** At a tenth of the hosts a day, a group of 24 needs about ten days to fall to 8. Among a million groups the first falls below 8 after about two and a half (arithmetic).

## Cost
Each host keeps a page of about 5 KB, and 4 bytes of memory for each slot.

## Tests
`TestAFileCanBeReadWhileEveryKeeperIsDown` in `internal/keeper/tests/reads`, and `TestFilesAreReadWithEveryKeeperGone` in `e2e`.
`TestALostSlotIsRebuiltWithoutAQuorum`, `TestAShelfThatARunningHostDoesNotProveIsRebuiltWithoutAQuorum`, `TestAFileOutlivesMostOfItsHoldersWithoutAQuorum` and `TestAKeeperThatIsOnlyCutOffOrdersNoCopies` in `internal/keeper/tests/repair`.
Expected failure: `TestALostSlotIsRebuiltWithNoKeeper`, in `internal/keeper/tests/repair`.

## Known issue
While every keeper is down, reads work, but nothing is stored or repaired: with a tenth of the hosts leaving each day, the first files would be lost after two or three days.
A keeper without a quorum has lost shelves rebuilt only within a quarter of the free room. Run three or more keepers on separate machines, and treat a lost quorum as urgent.
