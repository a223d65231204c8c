# B5440: the drill's judge took six robberies for levelling

Status: fixed.

## How it showed
`not-robbed` had been changed to allow [levelling](../levelling-the-seats.md#the-judges-and-p341). A model that checked the change wrote six records in which levelling could not have moved the seat.
The judge passed them all, and the one before it caught them all (P33). No keeper is known to have made such a move.

## Cause and fix
All are in `drill/verdict/levelling.go`.

| robbery | why it passed | the judge now |
|---|---|---|
| The holder was silent throughout, for under a grace | It asked only about the holders after the move | Asks about the old holder too |
| The taker lacked another file of the group, and was sent it | It looked only at the followed file | Looks at every acknowledged file |
| The taker forged its proofs, and was banned | It did not ask how the taker stood | Refuses one that was banned, or could pass no proof |
| The taker was far fuller, in the last round of reports | A group with no later report counted as no seat | Goes by the last report, while no other disk has had the slot |
| The same, where its other groups were not followed | So did a group with no report | Goes by the acknowledgement, likewise |
| The holder had one seat, and four strays | Every shelf counted as a seat | Leaves out those that reports show to be strays |

The entry on levelling lists the wrong moves that a record still cannot tell from it.

## Cost
A stricter judge can raise false alarms. It raised none in 317 records, of which one is of real processes and the rest of the simulator.
It was asked about 719 moves back to a former holder in 109 of them, and allowed all. In three the lead was exactly five, so there is no slack left.
Keepers also count seats in groups that have no slot yet, which the judge cannot see. By reading, that could make it count a lead of five as four. No run has shown it.

## Tests
`TestARobberyDoesNotPassForLevelling` has the six, and a banned taker that has stopped forging. `TestLevellingDoesNotPassForARobbery` has their lawful neighbours. Both are in `internal/drill/verdict`.
