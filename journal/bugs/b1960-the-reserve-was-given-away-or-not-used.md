# B1960: a host on a full disk gave its reserve away after a kill, and did not use it when inodes ran out

Status: fixed.

## How it showed
A model that tested the fix of [B1566](b1566-no-repair-with-no-free-block.md) found both on real processes, with ext4 and just n hosts. A damaged slot was not mended in three deadlines (P4).

## Cause
The next start deleted a batch's file even if that was the reserve, and another program took its blocks. And a batch's size went by free bytes alone, so a disk with no free inode got one that needed a new file.

## Fix
A small batch that is finished at a start becomes the reserve again. A large one for whose file there is no room is written in small ones (`shelf/overwrite.go`).

## Tests
`TestAHostThatCanMakeNoFileMendsASlotWheneverItIsKilled` in `host/shelf` fails without either change.
