# B5204: nothing is repaired while the only voting keeper restarts several times a minute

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

## A second fix
If no turn was long enough for a probe, no silence was ever confirmed. With the member up and down for 8 s in turn, a dead host was not gone after 30 minutes.
Now a host that refuses a keeper which has never heard from it is probed at once, by other hosts, and its silence is saved at once. In three runs it was gone after five and a half minutes.
A host that has lost its power refuses nothing. That case is [B2261](b2261-brief-keepers-saw-a-third-of-a-silence.md).

## What is left
The dead host is given up, but its slots are not rebuilt. A model that tested the fix showed that on real processes, with one keeper that was killed and started in turn:

| deadline | the keeper is up for | the host is gone after | rebuilt |
|---|---|---|---|
| 240 s | 3.2 s, in two runs | 53 s | not in 245 s, and 7 s after the restarts ended |
| 240 s | 8 s | 57 s | not in 251 s, and 1 s after |
| 600 s | 8 s | 130 s | not in 276 s, and 15 s after |
| 240 s | 13 s | 49 s | after 66 s |

By reading, `takeover` in `keeper/repair` holds all groups back for four beats after each new session, which is 20 s by default. A keeper that lives for less never plans a move.
No fix was tried. That wait only avoids ordering a shelf twice, so it could end once the hosts that answer have been heard, or be skipped for a loss that is over half a deadline old.

## Tests
`TestBriefKeepersGiveUpOnAHostThatRefusesThemAll` in `internal/keeper/judge` fails without the first fix. Seed 325 is among CI's.
`TestADeadHostIsGivenUpWhileTheOnlyMemberKeepsRestarting` in `internal/keeper/tests/members` checks the second, and is the expected failure for what is left.

## Known issue
A keeper orders no repair in the first 20 s of a session. `status` warns of keepers that keep restarting. Repair begins once one stays up.
