# B774: a host that only resting keepers reach cannot be used, and repair can stop

Status: open. Effect: repair.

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

## Tests
`TestAShelfIsRebuiltOnAHostThatOnlyARestingKeeperReaches` in `internal/keeper` is an expected failure.

## Known issue
A host that no working keeper can reach counts as silent and then gone, even if a keeper that has given up its work reaches it. Its slots are rebuilt elsewhere, and if it is the only free host, repair and stores stop.
`status` names the keepers that have given up their work, and why. Mend that or the broken link, or add a host.
