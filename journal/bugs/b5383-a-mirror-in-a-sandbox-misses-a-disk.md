# B5383: `put --mirror` can remove an unmounted disk's files from the name, if it runs in a container and the last mirror did not, or the reverse

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested the fix of [B5151](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md) mirrored `/mnt/disk/db` from a shell. The disk went, and a stray log was written beneath it. The next mirror ran with that folder bound onto itself, as a service's sandbox has it, and removed the disk's files with exit 0. Earlier builds did too.

## Cause
A mirror looks for the noted mount point only from its source up to the nearest mount, which was now the source.

## Fix
A folder that is bound onto itself is no disk, and the search goes on above it.

For the rest, [a fingerprint of the folder](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md#a-fix-that-was-undone) was tried and undone.

## Tests
`TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource` in `e2e`: its case `sandbox`, and as the expected failure `shell-then-container`.

## Known issue
A container has other paths and another root than its host, so a mount point that was noted in one looks, in the other, like a source that has moved. Run all mirrors of a folder in the same way. Files that were removed are still in the version before.
