# B3390: a node whose disk went while it started made its folder again

Status: fixed.

## How it showed
`TestANodeWhoseFolderGoesWritesNothingAndExits` failed once in CI: a folder of hosts had been moved away, and a new `host-1` stood in its place.

## Cause
By reading, not by a trace. The format's stamp, and a pinned folder's first file, made every missing folder above them. So a disk that went between the lock and the stamp, or between a check and the write, left a folder on the disk beneath.

## Fix
Neither makes the node's own folder. See `TestANodesOwnFolderIsNeverMadeAgain`.
