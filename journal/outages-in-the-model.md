# Outages in the model

- **Problem.** The model's hosts left for good or blinked, so it could not say what homes that reboot and sleep cost, or what [standbys](standbys.md) save.
- **Choice.** It plays the mix of outages, keeps each host's trash, and tells the real planner of standbys. `plan` and admission allow for outages too.
- **Figure.** With homes' outages 6.7 shelves were sent for each one lost for good. With standbys it is 2.1 if hosts offer three times what they hold, and 2.6 if twice.

**Corrected later.** These runs charged every disk alike for proofs, and their forecasts left disks out ([B5061](bugs/b5061-the-model-hides-uneven-seats.md)). The heal time of 0.47 below is really 1.1 to 1.4, the forecast 1.9 to 2.5, and admission was not pessimistic. The counts of shelves stand.

All runs have seed 1, and each ran once. A shelf that is *sent* counts by its bytes, finished or not.

## What is modelled
A displaced shelf goes to the trash when its host is back, and is then a standby. It keeps its room for a day, then gives way, the oldest first, and is gone after a week.
Seating it costs its host one read. A host that returns with no seat is a newcomer, as we [wrongly](levelling-the-seats.md) took it to be in the keeper. Standbys never rot, and no file is added to their groups.

A day of 2,000 hosts at the true weight takes 40 s. A profile is flat: over half is the real planner, waiting for memory. So the counts below use fewer shelves for each host.

## The figures
Hosts offer three times what they hold. The runs of 4,000 hosts have 96 shelves for each, and the others 700.

| | | bar |
|---|---|---|
| shelves sent for each lost for good: 4,000 hosts, days 10 to 30 | 2.11 | 2.2 |
| the same with no mix of outages | 1.04 | 1.1 |
| 2 PB for each 40,000 hosts, hard disks and two sides, days 14 to 20: shelves sent | 2.00 | |
| a volunteer's mean upload in a month there; in proportion at 1.6 PB | 1.37 TB; 1.09 TB | 1.4 TB at 1.6 PB |
| 5% at once on day 20 there | 0.47 of the deadline | 0.85 |
| the links' forecast just before that storm | 1.17 of the deadline | 0.85 |

That storm is quick because most seats have a standby. **But keepers would not have admitted 2 PB:** see [below](#admission). And the upload is uneven, with a p99 of 2.6 times the mean.

When a fifth of a new swarm on hard disks was away for two hours, the last shelf took 4.0 deadlines, and the worst group was left with 3 spare shelves. The same hosts went again ten hours after they were back, and that took 0.54.
They then held only 2.8% of the seats, since a standby waits for its successor to fail.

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
  A disk that hosts share counts once ([B2253](bugs/b2253-hosts-on-one-disk-each-offered-all-its-room.md)).

## The simulator
A tenth of the seeds draw the fault `homes`: half a day of twelve homes' outages, within a deadline and a half. None lasts over seven graces.
The judge of `warned` now accepts the warning of losses from before the keepers started ([B175](bugs/b175-a-wrong-clock-hides-an-old-loss.md)), but only for a loss that was open while no keeper could work. In a calm swarm that warning is a violation.
