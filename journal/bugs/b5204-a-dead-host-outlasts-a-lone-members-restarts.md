# B5204: while the only voting keeper restarts several times a minute, a dead host is not given up, so its slots are repaired late

Status: partly fixed. Effect: repair.

## How it showed
Seed 325 of the simulator broke `repaired` (P4), once other changes had shifted its schedule. Of two keepers, the one with etcd restarted 84 times in 33 minutes, and the plain one lost its session 74 times.
A host died near the start, and refused connections from then on. It was declared gone 46 minutes later, after the restarts had ended. Its slots were lost for 32 to 42 minutes on the repair clock.

The plan broke the promise under 3 of 8 schedules before the fixes of B5010 and B5011, and under 6 of 8 after. In all 16 runs, no host was declared gone in the first 37 minutes after that death.

## Cause
A replay logged the host's history at every tick. The two keepers had the host in turns of about 10 to 25 s, and each turn began a new history from what the catalog had.
A saved silence is carried on only if it is under 75 s old ([B2261](b2261-brief-keepers-saw-a-third-of-a-silence.md)). But it was saved only along with the downtime, and that needs a probe that begins over ten seconds into a turn.
A few shorter turns in a row let the saved silence grow stale, and the grace began again: it reached 224 s, and fell to zero. The downtime gained only 240 s in 21 minutes.

## Fix
A keeper whose own ping has failed also saves the silence, once that has outgrown the saved one (`AbsenceUnsaved` in `keeper/judge`). The verdict still needs a probe.

| the saved plan, under eight schedules | runs that broke `repaired` |
|---|---|
| before | 6 |
| saving only after the keeper's own probe has missed the host | 3 |
| saving after a failed ping | 0 |

It costs one more write for each silent host that changes keepers. As in B2261, a host that returns only within the breaks between such keepers is taken to have been silent.

## What is left
If no turn is long enough for a probe, no silence is ever confirmed. On fake time, with the member down for 8 s each time, a dead host was gone in under six minutes if the member then ran for 20 s.
With 8 or 12 s it was not gone after 30 minutes, and with 4 s it took 8 and 27. No fix was tried for that.

## Known issue
`status` warned of the late repair in seed 325. Find out why the keeper restarts.

## Tests
`TestBriefKeepersGiveUpOnAHostThatRefusesThemAll` in `internal/keeper/judge` fails without the fix. Seed 325 is among CI's.
`TestADeadHostIsGivenUpWhileTheOnlyMemberKeepsRestarting` in `internal/keeper/tests/members` is expected to fail.
