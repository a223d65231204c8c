# B1565: a host downloads its badly damaged slot twice, which can make the repair late

Status: open. Effect: repair.

## How it showed
A model that tested [B441](b441-a-full-host-cannot-repair-its-own-slot.md)'s fix, which caused it, found it on real processes. With just n hosts and a deadline of 60 s, a slot of 8 MB was overwritten on a host with `--down 2500kbit` and ample room.
It was whole after 77 and 81 s (P4). Release 0.1.0 took 40 s.

## Cause
`Shelf.replace` fetches a slot again whenever over 1 MiB of it is wrong, however much room there is. The fix stays, since without it a full host never healed.

## What is left to try
Keep the wrong pages of the first fetch in a temporary file while there is room.

## Tests
Expected failure: `TestAHostWithRoomFetchesADamagedSlotOnce` in `host/shelf`.

## Known issue
If no host outside a group is free, a host mends its own slot, and downloads the damaged part twice. Run more than n hosts.
