# B361: a copy of the network's folder that had signed its own set revoked a working keeper

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. On real processes, one copy of the folder signed set 2 with `keeper add --offline`, and another signed the set 2 that the swarm took up.
The first then revoked the keeper that the second had added, and exited 0, in two runs of two. With no set of its own it was refused.

## Cause
The check of [B283](b283-an-older-copy-revokes-a-keeper.md) heeded the swarm's set only if its number was above the folder's.

## Fix
It heeds any set that the folder did not sign (`Revoke` in `admin/operators.go`).

## Cost
None.

## Tests
`TestACopyOfTheFolderThatHasSignedItsOwnSetRevokesNoKeeperOfTheOther` in `admin`.

## Attacked
By a model that wrote none of the fix, on real processes. In one run under load, a copy that had signed three sets of its own, and so had the higher number, was told to revoke the other's keeper. After it had overruled the other, the other was told to announce, and to revoke the first keeper. The announcement was refused, no keeper at work was revoked, and no file was lost.
