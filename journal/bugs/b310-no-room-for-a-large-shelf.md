# B310: a full swarm had no host with room for a large shelf

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code. On real processes, 14 hosts of 40 MiB took two files with slots of 8 MiB, and then files with slots of 1 MiB until `put` was refused.
A holder of a large file was killed. In two runs of two, its slot was still lost after two deadlines (P54, P4). Without the large files it healed in 6 s.

## Cause
The room that each host kept for repairs ([B204](b204-stores-left-no-room-for-repairs.md)) was counted in mean shelves. A shelf is never split, and a large file's can be far larger than the mean.

## Fix
Of the shelves that each host keeps room for, one is the largest in the catalog (`KeptOn` in `view/room.go`). The first case then healed in 6 s.

## Cost
Each host holds less by up to one such shelf: about 512 MiB with a 4 GiB file at 8 of 24. A host with less room than that takes no stores, though it takes repairs. In the first case the swarm held 170 MiB of files for 206.
A shelf that has been purged counts until the keeper restarts. A file that just n hosts have room for is still taken, as it is in a swarm of n hosts.

## Tests
`TestASwarmThatIsFullCanStillMoveItsLargestShelf` in `internal/keeper/tests/repair`.

## Attacked
By a model that tested fixes, and wrote none of it. On real processes, 8 hosts of 40 MiB took three files with slots of 8 MiB, and then small ones until `put` was refused. A host with two of the large shelves was killed, and all healed in 6 s.
The room could be taken in two other ways: [B410](b410-stores-at-once-took-the-room-for-repairs.md) and [B412](b412-short-outages-filled-the-hosts-with-trash.md).
