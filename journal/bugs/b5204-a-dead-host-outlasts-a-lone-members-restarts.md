# B5204: while the only member restarts every half minute, a plain keeper does not give up a dead host, so its slots are repaired late

Status: open. Effect: repair.

## How it showed
Seed 325 of the simulator broke `repaired` (P4), once other changes had shifted its schedule. Of two keepers, the one with etcd restarted 84 times in 33 minutes, and the plain one lost its session 74 times.
A host died near the start, and refused connections from then on. It was declared gone 46 minutes later, after the restarts had ended. Its slots were lost for 32 to 42 minutes on the repair clock.

The plan broke the promise under 3 of 8 schedules before the fixes of B5010 and B5011, and under 6 of 8 after. In all 16 runs, no host was declared gone in the first 37 minutes after that death.

## Cause
Not traced. It is like [B2261](b2261-brief-keepers-saw-a-third-of-a-silence.md), but this host sends resets, and the plain keeper never restarts. Probably that keeper stops counting the silence at each lost session.

## What was tried
Nothing yet.

## Known issue
`status` warns of the late repair. Find out why the member restarts.

## Tests
`.ci/known-failures/seed-325.json` is expected to fail.
