# B5461: a file that is down to k slots is not rebuilt while one of their hosts answers minutes late

Status: fixed.

## How it showed
Seed 5300235 of the simulator, with `--faults homes,keeper-restart-all,host-slow,churn`, broke `repaired` (P4) by 50 s at cac87462. A model traced it. No slot was lost for good.
A group of 2-of-6 lost its holders one after another, until slots 3 and 5 were left. The only host of slot 3 was honest, and answered late for 29 minutes.
Every rebuild in that time failed, most with a hole after 20 s. The first to succeed came 87 s after that host was prompt again.
Levelling is not the cause: at f8d5595a the same plan broke `repaired` under 2 of 8 schedules.

## Cause
A rebuild waits at most 20 s for a silent source, even one that it cannot do without (`limitWaits` in `gather`). Keepers give a host the whole grace, which is five minutes.
So the slot counts as surviving, and no rebuild can read it. In a trial, a host that turned slow five minutes before the others went did no such harm.

## Fix
A rebuild that has made no slot, and has given up on a source that its keeper hears, tries once more. It leaves out the silent sources, and waits a grace for the others (`needsLateSource`).
No good slot waits for that. A shelf that gets only some of its slots is finished as before, and the order to fill its holes is then such a rebuild. Extra rebuilds and those in the background do not wait.

To raise the wait for every source also mended the test, but would let any [staller](b36-stallers.md) hold up the good slots of a shelf.

## Cost
A source that answers its keeper and never a rebuilder holds a rebuild for a grace, not 20 s, if nothing can be made without it. A holder that comes back meanwhile is used only after that.

## Tests
`TestAFileAtKSlotsIsRebuiltInTimeThoughOneSourceAnswersLate` in `internal/keeper/tests/repair`, with delays of up to four minutes.
The seed no longer meets this case: it and four more of its mix end with the same checksums with and without the fix. Two of them break `progress` either way. So the cost was not measured in the simulator.
