# B5383: `put --mirror` can remove an unmounted disk's files from the name, if it runs in a container and the last mirror did not, or the reverse

Status: fixed.

## How it showed
A model that tested the fix of [B5151](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md) mirrored `/mnt/disk/db` from a shell. The disk went, and a stray log was written beneath it. The next mirror ran with that folder bound onto itself, as a service's sandbox has it, and removed the disk's files with exit 0. Earlier builds did too.

## Cause
A mirror looks for the noted mount point only from its source up to the nearest mount, which was now the source.

## Fix
A folder that is bound onto itself is no disk, and the search goes on above it.

A container has other paths and another root than its host, so a mount point that was noted in one looked, in the other, like a source that had moved.
A row is now removed only on [evidence that needs no path](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md#two-disks-of-one-depth), which has the cost.

## Tests
`TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource` in `e2e`: its cases `sandbox`, `shell-then-container`, `container-then-shell` and `shell-then-drained-container`.
