# B3973: when most hosts are mostly down, a repair can go from one of them to another

Status: fixed.

## How it showed
Seed 9100350 of the simulator broke `repaired` (P4) at 9bc13c75. Eight hosts of 14 were mostly down, and three were very slow. For 40 minutes one seat was with three mostly-down hosts in turn.
For most of that time its slot also lay on a slow host, with no seat. The file stayed readable.

## Cause
Only partly traced. The second holder had been mostly down for four minutes when it got the seat, which was too soon to tell, and was gone 17 minutes later.
The third had itself been declared gone 40 s before. `maySeat` in the planner allows such a host only when a group is down to k slots, which is likely here. Why the slow host's shelf was not taken was not found.

## Fix
A host that is known to be mostly down is asked only after every other, slow ones included: see [B3978](b3978-liars-whose-bans-wait-keep-seats-moving.md). It had been drawn like any other, which is why the slow host could be passed over.
The second holder's four minutes were within one grace, in which P33 holds nothing against a host. So it was a sound choice, and its loss a new one.

## Tests
`TestASteadyHostIsPreferredToOneThatIsMostlyDown` in `internal/keeper/repair/planner` was the expected failure.
