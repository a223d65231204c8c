# B5151: `put --mirror` can remove an unmounted disk's files from the name, in a container or if the disk is above the source

Status: open. Effect: wrong answer.

## How it showed
The models that made and tested the fix of [B5025](b5025-a-mirror-removed-what-it-did-not-know-to-be-gone.md) left two cases. In each the disk is missing, the bare mount point has a stray file such as a log, and the mirror removes the disk's files with exit 0.

| the disk | what protects its files |
|---|---|
| Is mounted above the source | Only an empty folder on their path |
| Is behind a source that a container is given as a mount | Nothing |

P582 says that a mirror "changes nothing if a folder in the source has been empty since before its files were stored". In the container that is broken: the test's `blocks/` is such a folder. The rule of dates that B5025 replaced was meant for it.

## Cause
`checkMounted` in `bulk/mounts.go`. A disk above the source that seems to be missing counts only with an empty folder, since the source may have been moved. And a source that is a mount point passes whatever is behind it, since each night's snapshot may be another file system.

No fix has been tried. The rule of dates refused a folder that a database had drained, every night, so it cannot simply come back.

## Tests
Expected failure: `TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource` in `e2e`, with real bind mounts.

## Known issue
Run `mountpoint` on the disk before the mirror, outside the container. Files that were removed are still in the version before.
