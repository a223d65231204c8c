# B283: an older copy of the network's folder revoked a working keeper

Status: fixed.

## How it showed
Found by a model that attacked the fixes of the admin's tools, and wrote none of them. On real processes, `operator revoke` was given the key of a keeper that a newer copy of the folder had added, while the other keeper was paused for five seconds.
It exited 0, and that voids for good all that the key has signed. With no pause it was refused.

## Cause
The command asked once which keepers the swarm obeys, and went on if none answered. It then tried the order until one did.

## Fix
Each try asks first, and waits for an answer (`Revoke` in `admin/operators.go`).

## Cost
One more call for each try. An older copy still does not know of a keeper that was both added and removed since, and revokes that key without asking whether its shelves have been signed again.

## Tests
`TestAnOldCopyOfTheFolderRevokesNoKeeperThatWasAddedSince` in `admin`.

## Attacked
By a model that wrote none of the fix, on real processes. With the member paused and only a removed keeper answering, the command was refused. It was not if the older copy had signed a set of its own
([B361](b361-a-forked-copy-revokes-a-keeper.md)), or had overruled the newer one ([B363](b363-an-overruled-keeper-is-revoked-unchecked.md)).
