# B2820: a host could hand its slot to one that had the last slot of another seat

Status: fixed.

## How it showed
Seed 7710217 of the simulator broke `kept` at ba470c3f. The judge was right. A copy of the keepers had run beside the real ones, and had moved seats that the real catalog knew nothing of.

| host | before the drop | after it |
|---|---|---|
| 15 | slot 1, a stray. The copy had had it trash slot 3, whose seat it still held | nothing |
| 14 | slot 1, seated, and slot 8, a stray | the same |
| 9 | slot 8, seated, and slot 3, a stray | the same |

The first holder of slot 8 was down. Slots 1, 3 and 8 had been on three hosts, and were then on two. No slot was lost, and the dropped one lay in the trash.

## Cause
The keeper made the check ([B274](b274-a-handover-left-two-slots-to-one-host.md), [B740](b740-a-handover-through-a-chain-of-strays.md)), and asked a host only about the strays that an inventory had recorded, and the seats that it knew to be in trouble.
Seat 3 seemed sound. Both entries said that such a chain was still missed.

## Fix
The host that drops makes the check, from the disks (`host/otherseats.go`). It asks its successor which of the same files it keeps on other shelves of the group. The holder of each such seat must prove those slots against the host's own roots,
and is asked the same in its turn. The hosts must all differ. So every slot that these hosts keep has a host of its own after the drop.
The drop names the seats' holders, and the keeper's check is deleted. A shelf answers nobody while it is being handed over, so two drops cannot each count on the other's shelf.

The check goes by file, and not by shelf. An empty or half-built shelf therefore holds up only the files that it has.

## What else was considered
- A successor that refuses whenever it has a second shelf. Two hosts with each other's strays would then wait for ever.
- The keeper asks the successor about every seat. That is n calls for each drop, the answer can be minutes old when the host acts, and it is still a keeper's word.

## Cost
Two more small calls for each 256 slots, and a proof for each further link. A drop is about 1.5 KB larger at n = 24. In a group of over 50, a host with a very long name is left out of the drop, and a handover that needs its proof waits.
The keeper's check also recorded the loss of the other seat at once. That now waits for the seat's next challenge.

A successor that hides its other shelves is not caught. It could as well delete them.

## Tests
`TestAHandoverLeavesAFileOnAsManyHostsAsBefore` and `TestAnEmptyShelfOfAnotherSeatHoldsUpNoHandover` in `host`. They replace the two tests of the keeper's check.
At ba470c3f, with the fix turned on just before the drop, the seed's host 15 follows the chain to seat 3 and keeps its shelf. It has not been run on real processes.
