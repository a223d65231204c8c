# B1566: a host whose disk has not one free block cannot mend its slot

Status: open. Effect: repair.

## How it showed
A model that tested [B441](b441-a-full-host-cannot-repair-its-own-slot.md)'s fix found it on real processes, with just n hosts. Another program had filled one's disk, and a few rotten bytes were not mended in two deadlines (P4).
With 32 KiB free, far more damage was mended in 4 s.

## Cause
Each batch of pages is first synced in a file of its own, and the host holds no blocks for that in advance.

## Tests
Expected failure: `TestAHostWithNoFreeBlockMendsABadCell` in `host/shelf`.

## Known issue
`status` warns of it, with `no room left`. Free a little of that disk, or add a host.
