# B5161: a host that was off while its keepers were replaced never joined again

Status: fixed.

**Found by** a model that tested the admin's tools.

**How it showed.** A network went from one keeper to three members, and removed the first. One host was off meanwhile, for so long that its seats moved. It then stayed `gone` for good, and its log said to wait.

**Cause.** A host dialled only the keepers that it had heard of, and keepers call no host that is gone and has no seat.

**Fix.** With B5042: a host that cannot join asks the hosts on its page of the roster for the keepers, once a grace.

**Cost.** While keepers are down, each host calls three others once a grace.

**Test.** `TestAHostFindsKeepersThatHaveMovedWhileItWasOff`.
