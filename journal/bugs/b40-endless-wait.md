# B40: the wait for hosts never ended

Status: fixed.

## How it showed
`sure` stayed false, and `purge` and `host leave` waited with it:
1. with every host running, after a restart during the wait, or a restore from a backup that was taken during one;
2. even after `end-wait`, when a group's hosts were all gone and the keeper had lost its index. No warning named the cause.

Likewise `host leave` waited in silence for a group that could never be whole (a part of B41).

## Cause
The first came of counting seats from shelves, and went with [the tally](../waiting-for-hosts-by-seats.md). In the second, a keeper was sure only with every packing list,
and nobody had that group's.

## Fix
A keeper is `sure` without the list of a group that has over n−k hosts gone. It still denies no file, since that list may name any, and `status` says so.
`end-wait` gives such groups up, and says how many. A group whose list comes back is no longer given up.
`host leave` fails, and says why, once all that it has left are shelves of such groups. The shelves stay.

## Cost
A group's record has a new field. The files of a group that is given up are `not_found`, as in [B55](b55-the-admins-word.md).

## Tests
`keeper/tests/recovery/lost_groups_test.go`, and `TestAWaitEndsThoughTheKeeperRestartsDuringIt` in `keeper/tests/recovery/repair_during_scan_test.go` for the first case.

## Attacked
A second model ran the first cases again, and lost and restored catalogs with hosts and keepers away. Every wait ended once the hosts were back, or at `end-wait`.
