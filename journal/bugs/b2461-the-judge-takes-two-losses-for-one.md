# B2461: the drill's judge can take two losses of a slot for one late repair

Status: partly fixed. Effect: tests.

## How it showed
Seeds 172611 and 170141 of the simulator broke `repaired`. A model traced them, and each loss had been repaired within its deadline.

## Cause
`wantSeated` dates a loss by what `stat` has reported.
- In 172611 a slot was lost at minute 16 and rebuilt at 21. Its new host was mostly down from minute 30, and was replaced at 47. The record has no report of that file from between the two losses, so the second has the date of the first.
- In 170141 a slot moved from a mostly-down host at minute 41. Half of the hosts went at 58, its successor among them, and at 64 the seat went back to the first host, as a last resort. The judge dates that from minute 22, when that host first went down.
- Seed 9600248 showed the second case at 47b84539. The slot moved at minute 30, and its successor went at 48. At 56 only two of the group's 24 holders were up, and the mostly-down host took the slot back from its trash. The judge dates that from minute 14. The seed fails alike at f8d5595a.

## Fix
The simulator records each seat that a keeper logs as moved. A loss ends there if the disks show that the new host then served the slot, just as it would at a report. That mends the first case.

## What is left
The second is on purpose: [the excuse for it was taken back](../taking-back-excuses.md), and cases of `TestVerdicts` hold the judge to that. No rule can pass it and be as strict.
On real processes no moves are recorded, so the first case can still show there, if no `stat` of the file succeeds between the two losses.

## Tests
`TestTwoLossesOfASlotAreNotTakenForOne` in `drill/verdict`. Expected failure: `TestASeatThatGoesBackAsALastResortIsLostAnew`.

## Known issue
A seed can break `repaired` when a seat goes back to a host that is mostly down, as a last resort, though each loss healed in time.
