# B5042: operators forgot the members in reserve, and were cut off for good

Status: fixed.

**Found by** a model that tested the admin's tools, by the runbook's steps for a keeper that is removed under sums.

**How it showed.** A network's first keeper had been replaced. Four plain keepers were added, and later retired. Three members then took stores, but an operator's `put` and `status` exited 4, and went on doing so.
Hosts could be cut off too: see B5161.

**Cause.** A client saved only the working keepers beside its config, and wrote them over those that it had. Members rest while there are enough plain keepers.
Only gateways and S3 fronts asked hosts for other keepers, and they drew three hosts, whether or not those had left. Hosts never asked, and nobody read the addresses in the signed set.

**Fix.**
- A client saves every keeper of the set that it has heard of, resting or down. A host now keeps the resting ones that it hears of when it joins.
- A set has the address of every keeper, in the new optional field `OtherAddrs`. Earlier programs skip it, and a network has it from its next set on.
- When no known keeper answers, any client searches: at the signed addresses, and through its hosts until three have answered. It saves what it finds.
- A host that cannot join does the same once a grace, through its page of the roster, and the hosts that a guest's invitation names.

A private invitation names no hosts, so one that is older than every keeper is still of no use.

**Cost.** A client that reaches no keeper calls three hosts every ten seconds. Its first command waits for them, for at most the time that keepers have to answer. An invitation is longer by its keepers' addresses.

**Tests.** `TestAClientForgetsNoKeeperOfTheSet`, `TestACommandFindsKeepersThroughHosts`, `TestAClientFindsAKeeperAtItsSignedAddress` and `TestAHostFindsKeepersThatHaveMovedWhileItWasOff`.
Each failed without the fix. The first replaces `TestOneNewKeeperDoesNotDisplaceAllThatAreKnown`, which required that the saved list never grow, and so that it forget a keeper.
