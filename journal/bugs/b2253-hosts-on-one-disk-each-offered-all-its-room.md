# B2253: hosts that are started apart on one disk, with no `--space`, each offered all of its room

Status: fixed.

**Found by** a model that tested the core. Six machines ran `host --count 7` with no `--space`. Stores left 1.5% for repairs, and not a tenth (P271), so the loss of two hosts never healed.

**Cause.** Each host reported the disk's free bytes as its own, and keepers added them up.

**Fix.** Each host tells its keeper which disk it lies on, and what that has free. Keepers count a disk once among the hosts of one machine (`view/disks.go`), and tell each host what the others on it keep for repairs.
Uploads leave that too. A host that lies can hide only its own disk, or take room from hosts at its own address.

**What was tried.** First each host of a `--count` offered an equal share of the free bytes, and twelve hosts on an empty disk then refused a shelf that fitted it. Then each was told how many it shared with, and took them to be like itself.
That did nothing for hosts that were started apart, and a host that was added to a full disk left the others nothing. Both are gone.

**Cost.** About 15 bytes in each ping and status. Hosts on one disk that reach the keepers from different addresses are still counted apart, and so are those of two networks. `host status` shows the whole disk's room to each host.

**Tests.** `TestHostsThatShareADiskLeaveRoomForRepairs` in `keeper/tests/repair`, `TestHostsThatAreStartedApartOfferTheirDisksRoomOnce` in `e2e`, and `TestAHostThatIsAddedToAFullDiskLeavesTheOthersTheirRoomForRepairs` in `shelf`.
The one in `e2e` used to add up what each host says with no keeper. It now takes the keepers' count, against the same limit.
