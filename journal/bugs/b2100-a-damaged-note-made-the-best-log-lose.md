# B2100: after a change of members, damage to one small file made the newest catalog lose to an older one

Status: fixed.

## How it showed
A model that read the fix of [B1986](b1986-an-emptied-keeper-went-by-the-old-members.md) suspected it. In a test with real etcd, one member of three was down for some writes.
Another's file `change` was emptied, and the two were started. Acknowledged writes of the catalog were gone. No release had that file.

## Cause
The file said which change of members a disk had come through, and that counted before the log. A disk whose file could not be read passed for one from before any change.

## Fix
The file is gone. A founder puts the change in the high bits of raft's term, which both the log and the database have. So logs are again ordered by raft's rule alone.

## Tests
`TestEtcdsOwnFilesShowWhichDiskIsTheBestAfterAChange` in `catalog/quorum`.
