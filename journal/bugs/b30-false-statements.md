# B30: twenty statements in the documents were false or stale

Status: fixed.

## How it showed
A reading of the README, docs/ and the commands' help against the code and the journal, at f0f747d. The worst was the README's account of
the promise check: it gave the best round, 50 of 50, when the last two had been 3 of 10 and 18 of 20.

## Cause
The documents were not changed with the code, or with later measurements. Nothing checks their prose.

## Fix
| where | what it says now |
|---|---|
| README, docs/results.md | every round of `drill promises` since the best one, and that the bar has been missed since |
| the same | the heal time of 0.76 to 0.79 is for small files, and a keeper's 2.4 GiB leaves out its own hosts and moves |
| README, `--deadline` | most timers follow from the deadline, not all |
| README | the trash keeps a shelf for only a day if its room is needed |
| docs/keepers.md | bans, usage, write-offs and the secret of the draws are lost with every keeper's disk |
| docs/volunteers.md | a late challenge costs a shelf, and three failed test reads cost all of them |
| docs/operators.md | a restore takes a config as well as the list |
| docs/promises.md | the drill never meets a loss that its links cannot carry |
| docs/threat-model.md | which of the things that it does not defend are bugs, by number |
| docs/scale.md | a link to the runbook's right section |

Two had been put right before: the offsets in docs/format.md, and the replay of a purge.

The others are promises. Their sentences stay, and what makes each false is a bug of its own: `not_found` (B20), exit 0 (B24), a seed's replay (B5),
a boast and one owner's share (B44, B54), a move that a host sits on (B31), wrong parity (B16), `host leave` (B41), a keeper whose disk refuses
writes (B26, B43), and a warning "whatever the cause" (B27, B36, B40).

## Cost
None.

## Tests
None can tell whether prose is true. `e2e` runs the documents' commands, and checks that their links and file names exist.
