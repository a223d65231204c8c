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
- a rebuilt shelf takes its seat only if the group is below k without it. Otherwise it waits, and a slow host that shows its shelf in time keeps the seat.
  We first seated it at once in any endangered group, and 18 of 26 simulator seeds with slow hosts and lost catalogs broke `not-robbed`.

## Cost
Shelves of hosts that take over a grace to be heard are rebuilt for nothing. Liars now need honest
hosts to be late by one grace, and not by the whole scan, to get junk into a list first. The generation's record has two new fields.

A slow host can lose its seat during a scan if its group seems to be below k. Its shelf is then handed over, so no slot is lost. With
`--faults keeper-all-old,keeper-all-lost,exodus-rollback,rollback,keeper-restart-all,host-leave,host-slow,churn`, 3 of the simulator's seeds 101 to 150 broke `not-robbed`,
and those three pass without this fix. 106 and 127 fit that cause. In 135 the holder was not slow, and we have not traced it.

## Tests
`TestRepairWaitsForARecoveryScanForOneGraceAtMost` in `keeper/scan_test.go`, with newcomers, mute strangers and restarts, and `TestNoDropIsOrderedDuringARecoveryScan` in `keeper/handover`.

## Attacked
A second reader read the fix, undid it to see its test fail, and lost and restored catalogs under load with hosts away. Every file was repaired.
