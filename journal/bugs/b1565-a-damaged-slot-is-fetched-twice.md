# B1565: a nearly full host downloads its badly damaged slot twice, which can make the repair late

Status: partly fixed. Effect: repair.

## How it showed
A model that tested [B441](b441-a-full-host-cannot-repair-its-own-slot.md)'s fix, which caused it, found it on real processes. With just n hosts and a deadline of 60 s, a slot of 8 MB was overwritten on a host with `--down 2500kbit` and ample room.
It was whole after 77 and 81 s (P4). Release 0.1.0 took 40 s.

## Cause
`Shelf.replace` fetched a slot again whenever over 1 MiB of it was wrong, however much room there was.

## Fix
The wrong pages wait in a temporary file until the slot has been checked (`shelf/spill.go`). That takes only room that is free without emptying the trash, and each batch is checked against a sum when it is read back.

## Cost
The wrong pages are written three times. A host that has no room for them still fetches the slot twice, where release 0.1.0 never mended it.

## Tests
`TestAHostWithRoomFetchesADamagedSlotOnce` in `host/shelf`. In `TestAHelperThatLiesOnlyTheSecondTimeHarmsNoCell` the room now runs out midway.
On real processes the case above was whole after 35 s.

## What is left
A model that wrote none of the fix reopened this. A host with no room for the wrong pages needs twice the time, though its link could carry the slot within the deadline (P4).
Expected failure: `TestANearlyFullHostFetchesADamagedSlotOnce` in `host/shelf`.

## An argument for a limit, which did not hold
Shares can be checked only against the root of the whole slot, at the end, since no other host has this slot's tree. Until then the host cannot tell whether an old page or a new one is right, so it must keep both, or forget the new one and fetch it again.

| option | why not |
|---|---|
| Write each page as it comes | One lying helper turns a slot with one bad cell into one with none that is good, against P30 |
| Fetch blocks that can be checked as they come | That takes k proved blocks for each, which is over four times the bytes, not two |
| Check old pages against the slot's own tree, and overwrite the bad ones at once | We thought that damage this wide takes the tree too |
| Keep the pages in memory | A slot may have 41 MiB, and a host's limits already add up to its bound (P52) |

A model that tested the argument broke it. The tree lies before the body, so wide damage in the body leaves it intact, and the third option then works. That has not been built, so this is a bug and no limit.

It makes a repair late only if no other host can take the seat, and the slot takes over half of the deadline on that host's link.
