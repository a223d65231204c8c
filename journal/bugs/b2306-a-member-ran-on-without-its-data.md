# B2306: a member stayed ready after its `data` was deleted

Status: fixed.

## How it showed
A model that tested the admin's tools found it. P232 says that a node whose folder goes exits with status 1. The keeper ran on, and its etcd wrote to files that no restart would find.

## Cause
Only the lock and the disk were watched. A host finds for itself that its files have gone, but etcd does not.

## Fix
A keeper's folder counts as gone once `data/etcd` has been there and is missing. The next start is that of a keeper with an empty disk.

## Tests
`TestAMemberWhoseDataIsDeletedExits` in `e2e`.
