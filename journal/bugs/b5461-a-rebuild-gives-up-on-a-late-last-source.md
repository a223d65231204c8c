# B5461: a file that is down to k slots is not rebuilt while one of their hosts answers minutes late

Status: open. Effect: repair.

## How it showed
Seed 5300235 of the simulator, with `--faults homes,keeper-restart-all,host-slow,churn`, broke `repaired` (P4) by 50 s at cac87462. A model traced it. No slot was lost for good.
A group of 2-of-6 lost its holders one after another, until slots 3 and 5 were left. The only host of slot 3 was honest, and answered late for 29 minutes.
Every rebuild in that time failed, most with a hole after 20 s. The first to succeed came 87 s after that host was prompt again.
Levelling is not the cause: at f8d5595a the same plan broke `repaired` under 2 of 8 schedules.

## Cause
A rebuild waits at most 20 s for a silent source, even one that it cannot do without (`limitWaits` in `gather`). Keepers give a host the whole grace, which is five minutes.
So the slot counts as surviving, and no rebuild can read it. In a trial, a host that turned slow five minutes before the others went did no such harm.

## What was tried
With the wait raised to the grace, the test's file was whole in time, in 2 of 2 runs. That was not kept: it lets any source that stalls hold a rebuild for longer ([B36](b36-stallers.md)), and that cost was not measured.
A fix should wait longer only for a source that the rebuild cannot do without.

## Tests
`TestAFileAtKSlotsIsRebuiltInTimeThoughOneSourceAnswersLate` in `internal/keeper/tests/repair` is expected to fail with a delay of two minutes, as it does at f8d5595a. With 10 s it passes.

## Known issue
The file stays at k slots until that host answers within 20 s, or another holder comes back.
