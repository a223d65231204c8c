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

## Why no fix is possible without a new feature
Nobody else has yet tried to break this argument, so the bug stays open.

To repair a slot, a host H that lacks it must take a shelf. With no keeper, H has one of two grounds.

1. **The word of other hosts.** They can show true labels, and slots that match their roots. In world A the holder of seat 3 is gone, and the others ask H to replace it. In world B that holder is hostile: it ignores H and the other holders,
   and has this done again at each host in turn, or has the seat rebuilt on keys of its own. H sees the same in both, even if it probes the holder itself. Nothing records that the seat has been filled, so H cannot tell a first copy from the thousandth, nor a true heir from a free key.
   If H accepts in A, then in B a holder fills others' disks or chooses the group's hosts, against P58 and P69. To keep such a record, and to choose heirs that free keys cannot steer, hosts must agree among themselves on who is a host and who has each seat. That is what a keeper is.
2. **An order that a keeper signed beforehand,** naming an heir for each seat. That is safe, since it bounds the copies and a keeper has drawn the hosts. But no such order exists in any stored format, and hosts would have to watch and challenge each other to know when to use it. It is a new feature, and it only delays the loss.
   Heirs leave as fast as holders, and no host can join. At best, with a repair at every loss, a group with r heirs for each seat lasts as one with 24(r+1) hosts does:

| heirs for each seat | the first of a million groups has fewer than 8 hosts after |
|---|---|
| 0, as now | 2.5 days |
| 1 | 7 days |
| 3 | 12 days |
| 9 | 20 days |

These are binomial sums, for a tenth of the hosts leaving each day, and were not measured. After 81 days fewer than 8 are left of 40,000 hosts that any keeper ever knew. So every design that outlasts that must take in strangers with no keeper, which is the first ground.

`TestOnlyAKeepersOrderStartsARebuild` in `internal/host` holds the rule that the first ground would give up. What needs no feature is to keep one keeper running: it repairs without a quorum.

## Cost
Each host keeps a page of about 5 KB, and 4 bytes of memory for each slot.

## Tests
`TestAFileCanBeReadWhileEveryKeeperIsDown` in `internal/keeper/tests/reads`, and `TestFilesAreReadWithEveryKeeperGone` in `e2e`.
`TestALostSlotIsRebuiltWithoutAQuorum`, `TestAShelfThatARunningHostDoesNotProveIsRebuiltWithoutAQuorum`, `TestAFileOutlivesMostOfItsHoldersWithoutAQuorum` and `TestAKeeperThatIsOnlyCutOffOrdersNoCopies` in `internal/keeper/tests/repair`.
Expected failure: `TestALostSlotIsRebuiltWithNoKeeper`, in `internal/keeper/tests/repair`.

## Known issue
While every keeper is down, reads work, but nothing is stored or repaired: with a tenth of the hosts leaving each day, the first files would be lost after two or three days.
A keeper without a quorum has lost shelves rebuilt only within a quarter of the free room. Run three or more keepers on separate machines, and treat a lost quorum as urgent.
