# B51: with no quorum of keepers nothing is repaired

Status: partly fixed. Effect: repair.

## How it showed
With all keepers stopped and every host running, `get` exited 4 (`unavailable`). With two keepers of three stopped, a dead host's slots
were still not rebuilt two deadlines later. Promises P3 and P4 have no such exception. `make check` counts the second under the
excuse `no-quorum`. Neither test below finds a wrong answer, and both find that all goes on once the keepers are back.

## Cause
Only a keeper knew which hosts have a file. Only a write to the catalog gives a seat, and that takes a majority of its members.

## Fix
Reads need no keeper now: a reader [asks the hosts](../reads-without-keepers.md). [B895](b895-limits-of-reads-without-keepers.md) has the limits of that.

## What is left
**Repair.** A keeper without a majority cannot tell dead members from members that it is cut off from, and that are giving the same seats to other hosts.
Nor can it tell dead hosts from its own isolation. So no seat can change hands safely.
- A rebuild destroys nothing, so a keeper without a quorum could order spare copies that take no seat until the quorum is back.
  That would keep P4's purpose while one keeper runs. It needs signed orders with no catalog behind them, and a bound on what a cut-off keeper can order.
  It is not small or safe: a keeper that is only cut off would see a large loss, and fill the free room that the true quorum needs for its repairs, with shelves of which that quorum has no record.
  With no keeper at all, hosts would have to challenge each other and choose successors, which free keys could steer.

**What waiting risks.** At a tenth of the hosts a day, a group of 24 needs about ten days to fall to 8. Among a million groups the first falls below 8 after about two and a half (arithmetic).

## Cost
Each host keeps a page of about 5 KB, and 4 bytes of memory for each slot.

## Tests
`TestAFileCanBeReadWhileEveryKeeperIsDown` in `internal/keeper`, and `TestFilesAreReadWithEveryKeeperGone` in `e2e`.
Expected failure: `TestALostSlotIsRebuiltWithoutAQuorum`, in `internal/keeper`.

## Known issue
While most of the keepers that vote are down, reads work, but nothing is stored or repaired. Run three or more keepers on separate machines,
and treat a lost quorum as urgent: with a tenth of the hosts leaving each day, the first files would be lost after two or three days.
