# B1566: a host whose disk has not one free block cannot mend its slot

Status: fixed.

## How it showed
A model that tested [B441](b441-a-full-host-cannot-repair-its-own-slot.md)'s fix found it on real processes, with just n hosts. Another program had filled one's disk, and a few rotten bytes were not mended in two deadlines (P4).
With 32 KiB free, far more damage was mended in 4 s.

## Cause
Each batch of pages is first synced in a file of its own, and the host held no blocks for that in advance.

## Fix
From its first shelf on, a host holds a file `reserve`, of the size of the smallest batch. Such a batch is written into it in place. The file is then renamed to the batch's name, and back afterwards (`shelf/reserve.go`).
It is never freed to make room, since the other program would take the blocks. To write with no such file was rejected: a power cut could then spoil the good cells of a page.

## Cost
20 KiB on each host. A file system that copies on write can overwrite nothing while it is full, and damage that has become a hole needs its blocks back.

## Tests
`TestAHostWithNoFreeBlockMendsABadCell` in `host/shelf`. `TestAPowerCutAtAnyWriteOfARepairInBatchesHarmsNoCell` now also runs with no free block.
On real processes, 900 kB of damage on a full tmpfs was mended in 2 s.

## The argument, checked
A model that wrote none of it tried to break it, by reading. What remains under "Cost" is beyond any program: it takes blocks that the file system will not give.
