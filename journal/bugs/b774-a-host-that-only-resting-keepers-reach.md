# B774: a host that only resting keepers reach cannot be used, and repair can stop

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes. Two keepers of three rested, as they were cut off from four hosts of seven. The third was then cut off from the only free host, which the resting keepers, all hosts and the client reached.
A holder died. All 18 files were still short of a slot after two deadlines, and stores were refused, in three runs of three (P4). Without the last cut the repair took 15 s.
With hosts to spare, such a host lost two seats (P33; seen once).

It is the same with two keepers, if one rests because its disk is full.

## Cause
Only working keepers probe a silent host (`probe.Keepers`) or look after one (`View.KeeperOfHost`). A host is called through a relay only while its own keeper hears it, and pings are never relayed. So a resting keeper's good link is never used.

## What was tried
Resting keepers were drawn as probers, and kept the hosts that were passed to them. The loss was then repaired. But a keeper also kept such hosts when it came to rest later, which defeats the purpose of resting.
A host that had once been passed to a keeper that then lost its links was `silent`, though the working keeper reached it, in four runs of four. Without the change it was `good`. The change was not kept.

Relaying pings was not tried. They decide whether a keeper is fit, and a keeper that is cut off would no longer find that out ([B560](b560-one-broken-link-stopped-a-keepers-repairs.md)).

## Fix
Resting keepers probe the hosts that no working keeper has reached for half a grace, and one that reaches a host is given it. The host's record says that its keeper was resting then, so a keeper that comes to rest later still gives up all its hosts.
A resting keeper may be unable to challenge. So it gives a host back once a proof is overdue by a quarter of the deadline, with its [doubt](b730-hosts-that-answer-only-probers.md) too old for it to be passed there again.

## Cost
A keeper that rests because it is overloaded still has those few hosts.

## Tests
`TestAShelfIsRebuiltOnAHostThatOnlyARestingKeeperReaches` and `TestAHostThatOnlyARestingKeeperReachesIsStillChallenged` in `internal/keeper/tests/keepers`. No test has a resting keeper that cannot challenge.
