# B11: after a lost catalog, hosts that joined held up all repair for 20 minutes

Status: fixed.

## How it showed
The keeper lost its disk. One of a file's hosts then died every four minutes, and an empty host joined as often. Nothing was rebuilt for 20 minutes,
and the file fell below k with six good hosts free. In the simulator, seed 600282 lost eight files so.

## Cause
No repair began during the recovery scan, and every newcomer began the scan's last grace again, up to four. A restart of the keeper began all four again.

## Fix
Repairs wait for one grace, counted from the start of the scan (`View.RepairsWait`). The generation's record has that time, and generations that follow
within two graces of each other share it, so restarts do not begin it again. After that grace, seats that are unheard are rebuilt, nearest to loss first,
orphaned groups are sealed, and k shelves can list a file. Until the scan ends:
- no drop is ordered, and no rebuild on a host that has yet to show its shelves;
- no seat changes hands. A rebuilt shelf waits, and a slow host that shows its shelf in time keeps the seat. Meanwhile the new shelf serves readers and
  other rebuilds, and is made again if its host is silent for a grace;
- no need grows overdue, so a holder has its whole time to fill its holes once the scan is over.

## Cost
Shelves of hosts that take over a grace to be heard are rebuilt for nothing. Liars now need honest
hosts to be late by one grace, and not by the whole scan, to get junk into a list first. The generation's record has two new fields.

A host that is leaving keeps its seats until the scan ends.

## Tests
`TestRepairWaitsForARecoveryScanForOneGraceAtMost` in `keeper/tests/recovery/repair_during_scan_test.go`, with newcomers, mute strangers and restarts, and `TestNoDropIsOrderedDuringARecoveryScan` in `keeper/handover`.
For what the attack found, `TestAHolderThatIsHeardDuringTheScanKeepsItsSeatThoughItsGroupSeemedBelowK` and `TestRepairGoesOnDuringAScanWhoeverDies` in
`keeper/tests/recovery/repair_during_scan_test.go`, and `TestAHoldersTimeToFillItsHolesDoesNotRunDuringAScan` in `keeper/repair`.

## Attacked
A second model read the fix, undid it to see its test fail, and lost and restored catalogs under load with hosts away. Every file was repaired.

But the first version seated a rebuilt shelf during the scan if its group was below k. With
`--faults keeper-all-old,keeper-all-lost,exodus-rollback,rollback,keeper-restart-all,host-leave,host-slow,churn` it broke `not-robbed` in 3 of the seeds 101 to 150.
Another reader traced those, and killed hosts during a long scan. All that came of it is mended:
- In 106 and 127, churn took a group below k while a slow holder was unheard, and its seat went to the shelf that was waiting. The seat of a leaving host in an
  endangered group did not wait at all, though a slow host might have had a higher assignment.
- In 135, holes were queued while their group was endangered, and left out once it was not. Their holders' time ran on, and at the scan's end the shelves moved to other hosts.
- If the host of a waiting shelf died, nothing was rebuilt for that seat until the scan ended, which could lose a file.
- Merely to make every shelf wait would have stopped repair once the last k seated hosts had died, since rebuilds did not read from waiting shelves.

No seed of those 50 now breaks `not-robbed`. Seed 147, which had passed, breaks `repaired` by [B130](b130-a-slow-successor-holds-up-a-repair.md).
