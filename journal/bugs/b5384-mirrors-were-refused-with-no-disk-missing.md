# B5384: mirrors were refused until an `rm`, with no disk missing

Status: fixed.

## How it showed
A model that tested the fix of [B5151](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md) got exit 2 from mirrors that had worked before it.

| the mirror | cause | fix |
|---|---|---|
| Ran from a shell, after one in a sandbox that bound a folder above the source onto itself | That mount passed for a disk | It is passed over |
| Had rows of the earlier build, and a drained folder or two mounted sources | The note's second field had a new meaning | The first two fields mean what they did, and the new facts follow them |
| Was given snapshots named `31Jan2027` and `01Feb2027`, or by `mktemp` | The mounted folder's path was compared, less its numbers | Only its depth is |

## What it costs
A container's mirror no longer sees a missing disk if the mounted folder has another path without it, but the same depth. That is part of B5151.

## Tests
`TestAMirrorReadsTheShortNotesOfAnEarlierBuild` in `internal/app/bulk`, and the cases `sandbox-then-shell`, `shell-then-sandbox`, `named-copies` and `named-disks` of `TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource` in `e2e`.
