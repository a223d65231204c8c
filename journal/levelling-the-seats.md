# Levelling the seats

- **Problem.** Each outage moves a host's seats to those that stay up. After ten days of homes' outages the fullest hosts have 2.7 times the mean, their proofs fill their disks, and keepers admit 1.2 PB of the 1.9 that a young swarm takes.
- **Choice.** In the calm, a [standby](standbys.md) on an emptier machine takes its seat back from a fuller holder. Nothing is sent, and the holder becomes the standby.

## The rule
`planner/level.go` decides, and `repair/level.go` acts. The *level* is the seats that a machine with a typical link would have if all were even.

| question | answer |
|---|---|
| Who takes? | A machine that is over four seats short of 0.9 of the level. Its host has been back for half a deadline, and would be among the first to be drawn: not slow, mostly down, shedding or complained of. It has room for as much again as it holds, and is no newcomer, unless the swarm is too young to limit those |
| Who gives? | A machine above the level, whose host has at least five seats more than the taker. The fullest go first |
| Which groups? | Those with no fault, no silent holder and no stand-in. The taker must be fit for the seat's side, and meet the limits on machines and regions, which are never loosened for it |
| When? | Not within a grace of a storm, during a recovery scan, or while proofs are behind or the keeper is overloaded. All of this is checked again in the write |
| How is nothing sent? | The order names no source and has no permit. The host checks each slot against its root, and the keeper then challenges every slot, as at any move |
| Can seats go back and forth? | Each move lowers the sum of the squares of the hosts' seats, so levelling alone ends. A taker stops below the level, so only new draws or repairs can make it a giver |
| Can it delay a repair? | The moves never enter the planner, so they use none of its budgets, and their failures back off no host. They hold no long poll. To the host they are extra, which keeps no first rebuild away |
| What does etcd get? | One write for a move. A turn has 90 s, four moves for a host, and one for every two hosts in all. That is at most 220 writes a second at the target. A host is one keeper's in each turn |

## Liars
| it tries | and gets |
|---|---|
| to say that it is empty | Nothing: seats are counted in the catalog |
| to boast of its link, or to hide it | A claim can only bring a surplus nearer to zero. So it can keep a seat or decline one, and never cause a move |
| free keys | A key has no standby until a swap has made one. A machine's seats are added up, and a key with no seat adds nothing to an honest neighbour's |
| to drop its shelf once it stands by | Its order finds holes, and it stands by no more. If it fetches the shelf again at its own cost, it has a seat that it was drawn for, below its part, and is audited as before |
| to forge, stall or refuse | The usual offences. The host is not asked again for half a deadline, nor that shelf for a day |

A liar can go on showing such an order, as it can one for an early rebuild that was called off. That keeps the group from being levelled, and counts as a rebuild in `RepairsFill`.

## The judges, and P341
`not-robbed` forbade this move. It now allows a change of hands with no fault of the holder's only if all of these hold, and `TestASoundSeatMayGoOnlyToAnEmptierStandbyThatKeptItsShelf` and `TestARobberyDoesNotPassForLevelling` break each in turn:
1. An acknowledgement or a report has had the new holder in that very seat. So no drawn host can pass. Simulator seed 5300222 had a standby that had held its seat only while no keeper gave reports. So it will also do if the seat changed hands between two reports, while that host had the slot and was silent for a grace.
2. By the sweeps of its disk it has had the followed file's slot whole ever since, on its shelf or in its trash, and the slots of the group's other acknowledged files for two graces. So it was sent none of them.
3. It may have the seat by its invitation and side. It was not banned, or unable to pass a proof, throughout the *window*: from a twentieth of a deadline before the last report that named the old holder, to the first that named the new.
4. Neither the old holder nor any other of the group was silent throughout the window.
5. The old holder had shelves of five more groups than the new one surely had seats in. A shelf does not count if calm keepers named other hosts for all of its group's seats, around the window.
   Where reports are lacking, the new holder's seat counts if it was last named for it, and no other disk has had the slot since.

**The first version was not as strict as this entry claimed.** A model that checked it wrote six robberies that passed, though levelling could have made none of them. The old rule caught all six, and so does this one ([B5440](bugs/b5440-robberies-that-passed-for-levelling.md)).

**It is still less strict than the old rule,** which forbade every such move. A wrong repair passes if it goes to a former holder with a whole shelf, and one of these holds:

| case | why it passes |
|---|---|
| The holder is sound and five seats fuller | Levelling may make that very move, so no record of seats and disks can tell them apart |
| The holder's short silence, or the taker's ban, covers only a part of the window | Levelling may have moved the seat in the rest of it |
| The lead is made of the holder's strays, in groups that have no reports around the window, or while a keeper was at fault | A disk does not show which shelves are seats |
| The taker's seats are undercounted, in groups that have no reports, and where another host has had its slot too | The same |
| The taker lost its seat in a way that makes no standby, yet is whole, unbanned and able to prove | The record does not say why keepers took a seat, only why they might have |
| The level, the wait of half a deadline, or a storm forbade the move | The judge does not check these. The planner's and the keepers' tests do |

`kept` and `trash` still judge the old shelf.

`check/judge.py` needed no change, and is as strict as it was. It judges only a seat's first holder, and a seat has a standby only once that holder has lost it, for which the judge demands a cause.

P341 said: "... It must meet every rule of placement and pass a proof, and if it fails, P4 still holds."
It now goes on: "Outside a storm it may also take the seat from a sound holder that has at least five seats more, but only if it lacks no slot. That holder keeps its shelf, as such a standby."
