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
`not-robbed` forbade this move. It now allows a change of hands with no fault of the holder's only if all of these hold, and `TestASoundSeatMayGoOnlyToAnEmptierStandbyThatKeptItsShelf` breaks each in turn:
1. An acknowledgement or a report has had the new holder in that very seat. So no drawn host, and no loser of a race, can pass.
2. By the sweeps of its disk it has had the slot whole ever since, on its shelf or in its trash. So it was sent nothing.
3. It may have the seat by its invitation and side, and no holder of the group was silent throughout.
4. The old holder had shelves of five more groups than the new one had seats in.

**Why that is as strict.** The old rule caught keepers that took a seat for too short a silence, or for their own trouble. Such a wrong repair now passes only if it goes to a standby that is five seats emptier, in a group where nobody else is silent.
Levelling may make that very change at that very time, with the same result for both hosts, so no record of seats and disks can tell the two apart. Every other wrong repair is caught as before, and `kept` and `trash` still judge the old shelf.
The judge does not check the level, the wait, or that there was no storm: the planner's tests do. It follows one file of each group, and counts the holder's strays as seats, since reports are too sparse for an exact count.

`check/judge.py` needed no change, and is as strict as it was. It judges only a seat's first holder, and a seat has a standby only once that holder has lost it, for which the judge demands a cause.

P341 said: "... It must meet every rule of placement and pass a proof, and if it fails, P4 still holds."
It now goes on: "Outside a storm it may also take the seat from a sound holder that has at least five seats more, but only if it lacks no slot. That holder keeps its shelf, as such a standby."
