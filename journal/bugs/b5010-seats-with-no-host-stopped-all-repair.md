# B5010: seats that no host could take stopped all repair behind them, and files were lost

Status: fixed.

## How it showed
A model that tested the limits found it on real processes. At 2 of 6, on six hosts with 900 groups, two hosts died, and three more got an empty disk in turn.
Each refilled a few of its shelves and then stopped, in an idle swarm. Over 600 of the 900 acknowledged files were lost (P4, P11, P38).

## Cause
A round of the planner had one budget for searches that fail. The seats that no host could take were the oldest, so they came first in every round, and spent it.
That took about 570 such seats among 5 hosts, and 37 among 1,000. Seats that waited for a host that was always busy did the same, and so did both kinds to the extra moves.

## Fix
[A seat that has missed is searched from another budget](../no-need-waits-for-one-that-cannot-be-met.md), and a shelf that fits nowhere is told without a look at every host.
In the same test on real processes, each of the three hosts then had all 900 shelves again, in 22 to 32 s on three busy cores, and no file was lost.

## Cost
A round that meets many such seats may search up to three times as long, and reads one entry of a map for each that it passes.

## Tests
The five in `internal/keeper/repair/planner/misses_test.go`, each of which fails without the fix. One has 5,000 seats that fit nowhere, among 40,000 hosts.
A swarm on fake time, with 240 groups and 1,200 such seats, refilled an empty disk even without the fix, for a reason that was not traced. So that test was not kept.
