# B2302: `--count` left a killed host down, and one deleted folder broke `status` and `leave`

Status: fixed.

## How it showed
A model that tested the admin's tools found it. A host that got SIGKILL, as when memory is short, was never started again. And once a host had left and its folder was deleted, `host status` and `host leave` passed over all later hosts.

## Cause
An end by a signal was taken for the owner's wish. Both commands returned at their first error.

## Fix
Only a host that exits 0, as it does on SIGTERM, stays down. Both commands go on to the other hosts. They still fail in the end, since a missing folder may be a disk that is not mounted.
The next start makes a new host in a deleted one's place, unless that had left ([B2308](b2308-a-host-that-left-a-count-joined-again.md)).
At first the command still gave up if all hosts were killed at once. It now starts them again.

## Tests
`TestAKilledHostOfACountIsStartedAgain`, `TestTheHostsOfACountAreStartedAgainThoughAllWereKilled` and `TestStatusAndLeaveGoOnPastADeletedHostOfACount` in `e2e`.
