# B5152: `put --mirror` missed writes through `mmap` by another user or container, and could store a state that never existed

Status: fixed.

## How it showed
A model that tested the fix of [B5025](b5025-a-mirror-removed-what-it-did-not-know-to-be-gone.md) had a writer keep two mapped files equal. The mirror exited 0, and its version had 53 in one and 141 in the other (P344).
The first fix refused that only if the mirror could see the writer. From another PID namespace it still made a version.

## Cause
A write to a mapped page that is dirty already changes none of its file's times. So a mirror read mapped files again before its commit, but it learnt which were mapped from `/proc`. That hides the processes of other containers, and the mappings of other users. Other systems than Linux were not asked at all.

## Fix
Every file is read again, unless its time is known to show any write. That takes two facts: the kernel grants a read lease just before the first read, so nobody has a mapping that can write; and the file system is ext4, XFS, Btrfs or F2FS, which date the first write to a new mapping. The search of `/proc` is gone.

## What it costs
A mirror reads all of its files twice on other file systems, such as ZFS, overlays and NFS, on other systems than Linux, and where it neither owns them nor has `CAP_LEASE`. It keeps about 80 bytes more for each such file. Otherwise it costs one more `open` for each file.
The lease lasts for a moment, in which another program's `open` for writing waits, or with `O_NONBLOCK` fails with `EAGAIN`. A model that tested the fix saw 46 of 257,502 such opens fail in a tight loop during four mirrors, and no blocking one. Without the lease every file would be read twice.
Only ext4 and tmpfs were tried.

## Tests
`TestAMirrorSeesAWriteThroughAMappingOfAHiddenProcess` in `internal/keeper/tests/names`, on a disk and in memory.
