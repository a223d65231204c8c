# Outages in the model

- **Problem.** The model's hosts left for good or blinked, so it could not say what homes that reboot and sleep cost, or what [standbys](standbys.md) save.
- **Choice.** It plays the mix of outages, keeps each host's trash, and tells the real planner of standbys. `plan` and admission allow for outages too.
- **Figure.** With homes' outages 6.7 shelves were sent for each one lost for good. With standbys it is about 2 if hosts offer three times what they hold, and 2.6 if twice.

All runs have seed 1, and each ran once. A shelf that is *sent* counts by its bytes, finished or not.

## What is modelled
A displaced shelf goes to the trash when its host is back, and is then a standby. It keeps its room for a day, then gives way, the oldest first, and is gone after a week.
Seating it costs its host one read. A host that returns with no seat is a newcomer, as in the keeper. Standbys never rot, and no file is added to their groups.

A day of 2,000 hosts at the true weight takes 40 s. A profile is flat: over half is the real planner, waiting for memory. So the counts below use fewer shelves for each host.

## Room decides
1,000 hosts of 96 shelves, a few days after the eighth or tenth:

| hosts offer, times what they hold | 2 | 3 | 20 |
|---|---|---|---|
| no standbys (days 6 to 10) | 6.70 | | |
| standbys | 3.46 | 2.48, 2.18 | 2.16 |
| and a returning host keeps its age (not built) | 3.01 | 2.46, 2.20 | 2.03 |
| **standbys, and [hosts filled level](hosts-filled-level.md)** | **2.63** | **1.89** | |

A wrong guess: that the limit on newcomers would be the trouble, since half of all hosts have returned within a day. It costs a tenth at most. The trouble is room: a day's trash is 0.35 of what is held, and unevenly spread.

## Standbys or surplus slots
With surplus slots a file has 32, and a group is repaired only when fewer than 24 answer. [A patch](unmerged/surplus-slots-in-the-model.patch) gives the model that rule, with the real planner.

| | shelves sent for each of 24 that leaves | disk, in times 24 slots | the one-group study's |
|---|---|---|---|
| standbys | 1.9 | 1.3 kept, and 3 offered | 1.9; 1.72 |
| surplus slots | 1.15 | 1.16 | 1.1; 1.13 |

For servers' and desktops' outages that study gave standbys 1.3 and 3.2, with one for a seat.

**Surplus slots win on traffic and on disk. Standbys won because they serve the files that are stored already.** A root commits to n slots, so no 25th can be checked, and each file would have to be stored again.
The lane code would also compute about a quarter of a rebuild's lanes from whole slots, and disks are the limit already; the model did not charge for that. Surplus slots are worth building for new files, if homes' upload is what limits a network.

## Admission
- **Links and disks.** The forecast sets aside what it would take to rebuild the last day's trash once more. That is the hosts' own word, so guests' is ignored and it counts for at most a quarter of what is held: about 5% of the forecast.
  A quarter is about what hosts with twice the room really send.
- **It gives standbys no credit in a storm,** since a keeper's standbys are unproved, and it does see the uneven seats. So it is pessimistic under outages: 34 minutes, for storms of 6 to 7% that took 16 to 25. `plan --outages home` agrees with the keepers, and admits 1.2 PB.
- **Room is as it was.** In the harsh storm stores stop near hour 15 ([B490](bugs/b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md)). Its hosts offer twice what they hold, and the model's fullest hosts are then out of room too. So we left that refusal, and `plan` says what to offer.
- **Room on too few hosts.** `bytes_admissible` counts only room that n distinct hosts could fill. Stores are not refused for [B1985](bugs/b1985-only-n-hosts-have-room.md): if n large hosts take stores, and no host that joins may stop them, then so do n large hosts beside any small ones.
  [B2253](bugs/b2253-hosts-on-one-disk-each-offered-all-its-room.md) is open too, so `bytes_free` counts a shared disk once for each host that was started apart.

## The simulator
A tenth of the seeds draw the fault `homes`: half a day of twelve homes' outages, within a deadline and a half. None lasts over seven graces.
The judge of `warned` now accepts the warning of losses from before the keepers started ([B175](bugs/b175-a-wrong-clock-hides-an-old-loss.md)), but only for a loss that was open while no keeper could work. In a calm swarm that warning is a violation.
