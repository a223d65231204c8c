# B31: a seat stayed empty for hours, with honest hosts free

Status: fixed.

## How it showed
Found by models that read the code at f0f747d.
At f0f747d one bad spare host, a best-placed host that said that it was busy, a holder that repaired its shelf for ever, or a rebuilder that reported a link of a
byte a second each kept a slot lost for as long as anyone watched. [A turn for each shelf](../a-turn-for-each-shelf.md) ended those cases, but at 6f841ff four
liars in a row still kept a large shelf past the deadline. A storm, or a holder that went silent now and then, stopped the clock of a seat with holes.

## Cause
Each timer had its own exceptions, and hosts' own figures set their lengths.

## Fix
A seat has one clock (`planner/clock.go`). Its steps start one more host, then four, then n−k, beside whatever is running. A step is 3 minutes, or half that for a small
shelf, and never over a quarter of the time that is left. So n−k liars in a row cost 9 minutes at most, and leave a loss that was found late 0.4 of its time. No storm stops the clock, and a new keeper gives a rebuild that it takes over no new step. A holder first has two graces to fill holes.

- These *extra* moves take any idle host, in any region, and the holder too. The limits on machines and newcomers hold while an older, untried host with room is
  at work on one of the keeper's moves. Its own word that it is busy is not enough, or one old liar could hold the seat.
- They get only the hosts that first moves have left idle, one each, and about a quarter of the hosts in all. They have a ninth of a link that first moves want, at
  helpers too. One that ends with holes tries those again at the usual priority, since it may only have been starved.
- A rebuild whose pace will miss the deadline gets a second host after 90 s. Its own host is passed over, as is one that a later host overtakes.
- On a group's last k sources two seats are rebuilt at a time, and each has these steps. After the third a step starts one host, so that a slow source can finish the first rebuild.

A turn now decides only when a host is backed off and when its move is given up. The exceptions for storms and for a holder out of reach are gone.

## Cost
One run each, on three cores of a busy machine. The storms have 40 hosts at 4 of 12, and an honest rebuild in them outlasts a step. The second and third were run before steps shortened near the deadline.

| | 6f841ff | with the clock |
|---|---|---|
| `drill storm`, 5% lost: heal time in deadlines; wire bytes for each lost byte | 0.80; 2.40 | 0.80; 2.58 |
| the same with 7.5% lost, which is too much | 1.07; 2.24 | 1.17 and 1.19; 2.47 and 2.52 |
| `drill promises`, seed 3: the slowest slot | 6.9 s | 10.7 s |

In the first storm 72 shelves were begun and thrown away, where none had been.

A rebuild order has a new field, and a read a new class. A holder that a storm keeps from filling its holes for two graces can now lose its seat. A slow last source that
was told too fast a link cannot make extra moves yield, and carries up to n−k of them for each of two seats, for a turn. In a storm that leaves no host idle, extra moves wait until one is.

In seed 420 at 6f841ff single liars were given hundreds of rebuilds. Fewer than n hosts were honest, the forgers' bans were waiting for the admin, and so each of 200 shelves
tried them again about once a grace. No honest host was kept waiting, so that stays; a step starts only one host that has failed the seat before.

## Tests
`keeper/tests/repair/slow_rebuilders_test.go` has the first cases, with real nodes. In `planner`, `TestNMinusKLiarsCostASeatThreeSteps` has many liars, in a storm and on the last
sources too, and `clock_test.go` has the rules above. `TestManyExtraRepairsLeaveFirstOnesMostOfTheLink` in `link` and `TestAnExtraRebuildKeepsNoFirstOneAway` in `rebuild` have the hosts' part.

## Attacked
A model that tested repair, and wrote none of the code, read the planner and ran swarms of processes in which hosts were killed, paused and cut off in rounds, with two to ten hosts free. No seat was seen to stay empty.
Tests in `planner` fail with the third step cut to one host, with steps as long as a turn, and with steps that do not shorten. The case of slow rebuilders passes with processes: the last slot took 0.59 deadlines.
No lying rebuilder was run as a process, and no large storm.
