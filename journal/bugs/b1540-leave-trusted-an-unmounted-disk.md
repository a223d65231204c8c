# B1540: `host leave` called a folder safe to delete without seeing its shelves

Status: fixed.

## How it showed
A model that tested the admin's tools found it, in 3 runs of 3. The host was stopped, its `data` disk was unmounted, and restored keepers had not met it. It had one of a file's last k slots.
The command also passed over the folders above a `--count` that had been lowered.

## Cause
An empty `data` was taken for a host with no shelves. The folders were listed from the saved count.

## Fix
A stopped host whose `data` has none of its own files is never called safe: `host leave` fails, and so does `host status` once it would have said so. `host leave` takes every host's folder that is there.
The first fix counted any file, and a model broke it with a note under the mount point.
The records of mounts, which a node checks as it starts, were not used: a service keeps them where another user's command does not look.

## Cost
A host whose `data` is truly empty must be running for `host leave` to succeed.

## Tests
`TestAHostWhoseDataIsNotThereIsNotSafeToDelete` and `TestHostsAboveALoweredCountLeaveToo` in `cli`.
