# B2253: hosts that are started apart on one disk, with no `--space`, each offer all of its room

Status: partly fixed. Effect: repair.

**Found by** a model that tested the core. Six machines ran `host --count 7` with no `--space`. Stores left 1.5% for repairs, and not a tenth (P271), so the loss of two hosts never healed.

**Cause.** Each host reported the disk's free bytes as its own, and keepers added them up.

**Fix.** `--count` tells each host how many of them lie on its disk, and the host offers stores nothing of what the others keep for repairs.
A first fix had each offer an equal share of the free bytes. A second model found that twelve hosts on an empty disk then refused a shelf that fitted it.
Keepers could instead have grouped hosts by a disk's ID, at the cost of a field in every host's gossip, which a host could falsify.
A host that is started apart is to the others like any program that fills their disk: the volunteers' guide says to give it `--space`.

**Test.** `TestAStoreOnASharedDiskLeavesTheOthersTheirRoomForRepairs`.

## What is left
A model that wrote none of the fix reopened this. Hosts that are started apart still each offer the whole disk by default, and advice in a guide is no fix.
Expected failure: `TestHostsThatAreStartedApartOfferTheirDisksRoomOnce` in `e2e`.

A later model raised `--count` on full disks. The new hosts hold nothing, so they leave the others nothing, and stores spent the room for repairs. A new host cannot tell that disk from a small, empty one, on which it must offer what is free. It would have to learn what each of the others keeps.
Expected failure: `TestAHostThatIsAddedToAFullDiskLeavesTheOthersTheirRoomForRepairs` in `shelf`. It has one store, so a fix that tells stores of each other must be wired into it.
