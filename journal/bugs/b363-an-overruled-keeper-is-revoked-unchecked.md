# B363: a keeper that `--overrule` had removed was revoked before its shelves were signed again

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. On real processes, an older copy of the network's folder ran `keeper announce --overrule`, which removed a keeper that the lost copy had added.
`operator revoke` then took that key at once, with half of the hosts off, in three runs of three. After `keeper remove` it was refused, as the guide says. No file was lost in those runs, but a lost catalog passes over what only a revoked key has signed.

## Cause
The command asks the keepers only about keys that some set in the folder names, and the overruled set was not kept.

## Fix
`--overrule` keeps that set in the folder (`Overrule` in `admin/set.go`).

## Cost
None. A keeper that the lost copy both added and removed is still unknown to the older one.

## Tests
`TestACopyOfTheFolderThatHasSignedItsOwnSetRevokesNoKeeperOfTheOther` in `admin`.

## Attacked
By a model that wrote none of the fix, on real processes. In one run, the overruling copy had the higher number, and two hosts were off. `revoke` was refused until they were back and `end-wait` had been run. The catalog was then lost, and all 52 files were whole. 6f841ff could still use the folder.
