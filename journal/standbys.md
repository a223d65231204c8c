# Standbys

- **Problem.** Every outage of over a grace cost a whole host's repair. With homes' outages six shelves moved for each one that was lost for good.
- **Options.** Wait longer before a repair; surplus slots; give the seat back when its host returns; keep the old shelf for the seat's next repair.
- **Choice.** The last. To wait spends the deadline, surplus slots need a new format, and to give a seat back at once only sends the other copy to the trash.
- **Figure.** On real processes a standby of 16.8 MB was seated for 21 to 24 kB down and 17 to 18 kB up: 0.25% together, against a bar of 5% and an aim of 1%.

Later, standbys also came to [take sound seats back](levelling-the-seats.md).

## It is only a move
A rebuild order already brought a shelf back from the trash, checked each slot against its root, fetched what was missing, and took the current list and the commit notes.
So a standby needed no call of its own. The planner asks its host before it draws one, and the proof, the placement checks and the swap are those of any move. A standby that has rotted, or lacks files that were listed since, is sent just those slots.

| question | answer |
|---|---|
| Who stands by? | The swap decides, from the seat's fault and the host's record, and writes the row with the seat. `Fault.Stalled` tells an unanswered challenge from a failed read |
| Does an open complaint count? | We first thought so. But a routine read of a host that is away makes one, and that cost a third of a test's runs their standby |
| Why a state `Away`? | Most absent hosts never come back. As sources they would be dialled by readers, and hold up `purge --absent`. Their rows are dropped after a day, or the target would keep 2.4 million more each day |
| May a host with a full link be asked? | Yes, if it has the memory for a rebuild. A budget of traffic still applies, since it does not count the trash |
| What can a liar do with it? | Hold up its own seat: for one move's time by stalling, or one step by refusing. Its progress is never checked, since it has the bytes and would pass. A failure ends its claim |
| Does a liar gain seats? | It can get back only a seat that it was drawn for, and could have kept by staying |

The figure is from the check's scenario `standbys`: three turns in one run, with one file on the shelf, and with the host's pings included. The proof is over 2 KiB for each file, and the list is sent too.
So by arithmetic a shelf of slots under about 50 kB misses the bar. It costs what its next routine challenge would.

## A stolen keeper's key
- **No new way to free a slot.** Hosts learned one flag, which lets an order past their pacing. Handovers, the trash and its day are unchanged.
- **A label makes no standby.** Only a swap does: `TestAStolenKeysLabelMakesNoStandby`.
- **A thief that can write to etcd** could write the seat as well as the row. But rows would have outlasted the admin's redraw, and given the thief's hosts seats later.
  So each group's rows carry the start of the last `untrash` order's signature, which nobody can foresee, and the next order voids them all: `TestStandbysThatAThiefHasWrittenEndWithTheOrderToUntrash`.
  We first meant to check the standby's label at seating. That fails, since honest keepers sign for any host that the catalog has in a seat.

## The judge
`not-robbed` took any report of an earlier holder for a stale one. A seat that went back to a stray was therefore not judged, and its next change was charged to the wrong host.
Such a report now counts as stale only within a grace, or if a keeper has been at fault. `kept` no longer excuses a drop for the silence that cost the host its seat, where the successor is an older shelf.

## What standbys do not end
The hope was that a wrong guess would now cost only traffic, so that the saved silences, the doubt and the other corrections could go, and with them B171, B172, B1621, B1670, B1713, B2051, B2261 and B2591. We deleted none of them.
- A wrong guess still takes the seat, which is what P33 and those bugs are about, and the first one still costs a whole rebuild. A keeper that is cut off would start a storm without its doubt.
- The saved silences are there to make a repair come sooner under keepers that keep changing. Standbys change nothing in that.
- **B172** would need hearsay to move a seat. But a standby is handed over, and may be gone in a day. So n−k liars could still have honest hosts replaced until they held the group, and then wait a week.
  To keep such a shelf out of the trash for good would stop that, and it would then need its own audits. That is a second holder, and not a standby.

Those need a seat that can have two audited holders, or a change to P33.

## What is left
- A host that returns with no seat left is a newcomer again, but only until its first inventory, since its strays' labels have its age. This entry and the model [had missed that](levelling-the-seats.md).
- When no host has any link to spare, the planner's round ends early, and seats with standbys wait in the queue with the rest.
- A draw for another seat of the group may take a standby's host, which then cannot have its own seat back. That matters only in a small swarm.
- A lost catalog forgets who stood by.

## The simulator
Of seeds 3040001 to 3040100, 97 passed. One showed [B2462](bugs/b2462-a-trashed-shelf-outranks-its-successor.md), and two showed gaps in the judge: [B3040](bugs/b3040-the-judge-blames-a-name-for-a-total-rollback.md) and [B3041](bugs/b3041-the-judge-misses-a-brief-holder.md).

`drill storm --outages home --sim --seed 304001` ran once with standbys. No honest host was dismissed, the starver was found, the oldest loss was 1.28 deadlines, and every file ended with 24 slots. Standbys took 428 of its 3908 moves, though in fifteen hours most seats have only their first outage.

## The harsh case again
Three fresh seeds ran once each with `drill storm --outages home --sim`, once hosts went by [the catalog's clock](one-clock.md). Two of them also ran on 91871831, from before that and other changes. Times are in deadlines.

| seed | honest hosts dismissed or banned | oldest loss | in the hours without the starver's | starver given up; without seats | 91871831: oldest loss; starver |
|---|---|---|---|---|---|
| 3530201 | 0 | 1.43 | 0.65 | 0.68; 1.54 | not run |
| 3530202 | 0 | **1.64** | 0.90 | 0.63; 1.38 | 1.42; 0.66, 1.21 |
| 3530203 | 0 | **2.13** | 0.83 | 0.81; 2.39 | 1.38; 0.51, 1.41 |

No fetch failed, and every file ended with 24 slots. **Two seeds miss the bar of 1.5,** and both did better before. So few runs cannot tell a regression from the order of events, which any change reshuffles.

Each miss is the starver's seats. In seed 3530203, five other hosts went within two minutes of it. Four fifths of its seats had moved 25 s after its suspension, and the last 36 took 40 s more. All of those went to four hosts that had lately joined or returned.
Our guess was that the planner waited for those four. A replay showed that no draw waited for a busy host in that time. What is left to try is that the orders were given early, and that `lags` starts no second host beside a shelf that its holder still has. That is not shown.
In seed 3530202 the seats had moved within the bar, and `status` dated the loss from a quarter of a deadline before the host began to starve.

On b09d1f17, seed 3530203 gave 1.29, so the order of events alone may explain the difference. Its stores were refused more often: 132 of 168 were acknowledged, against 154 before and 157 on 91871831. That was not traced.
Seeds 3530204 and 3530205 were stopped after hours 11 and 13, with 1.26 and **1.83**, both in the starver's hour. So the bar is missed in about half of the runs.

The clock freed none of the corrections above either: [they need time with no keeper to show](one-clock.md#what-goes-by-it). It did replace those of wrong dates.

**A fifth away for two hours, and then the same hosts again,** ran once more in the model: `drill model --targets-storm --hard-disks --storm-regions 4 --storm-away 4 --storm-every 0.5 --days 0.9 --seed 353001`.
The first time the last shelf took 3.91 deadlines, the worst group kept 3 of its 16 spare shelves, and no honest host was banned. Ten hours after their return those hosts held 2.2% of the shelves, which healed in 0.42. Nothing was lost. It was not run on real nodes.
