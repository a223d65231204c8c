# B560: one broken link between a keeper and a host stopped repairs, and cost the host its seats

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes. One keeper of three could not reach one host, which the other keepers and all hosts could. When that was the only free host and a holder died,
5 of 12 files were still short of a slot after three deadlines (P4). With hosts to spare, the host lost 4 of 18 new seats, though it was honest and `good` (P33).

## Cause
A host is passed to a keeper that reaches it, but a group's work stays with the group's keeper. That went by the other keeper's word that the host was there, and then called the host itself.
Its orders and packing lists never arrived, and it blamed the host. It gives up its work only if it misses over a third of the hosts. Stores and handovers had the same gap.

## Fix
A keeper that cannot reach a node calls it through a keeper that can (`keeper/relay`): a host through the host's own keeper, and a keeper through any third one. When a call goes unanswered it tests
both paths, and takes the one that answers first. The direct path has a head start. Calls that are still waiting are then sent again.

The relay only joins two connections (`rpc/relay.go`). The caller shakes hands with the host itself, so a relay can forge nothing. Only keepers may ask, and only for a host or keeper in the catalog.
Pings are never relayed, and a host's own keeper uses no relay for it. So who looks after a host, and whether a keeper is fit, are decided as before.
A keeper that needs a relay for a host tests its other links, as it does after a failed move, and still gives up its work if over a third are broken.

Two other ways were considered. If a keeper gave up its work for one link, one hostile host could make it do so. If a group changed keepers, it could have a broken link to each of them.

## Cost
A new call between keepers, `/v1/keepers/relay`. A keeper of the previous release refuses it, and the link is then as broken as before. Each relayed call makes two handshakes, and takes two calls
from the relay's budget for that host. A link is found broken after about seven beats, and is tested again every half grace. A call that is refused at once before then still fails.

A host whose keeper was out of reach too had no relay, which was [B771](b771-no-relay-to-a-host-whose-keeper-is-out-of-reach.md).
Reads that a keeper makes under a new key were not relayed, which was [B692](b692-no-seat-behind-a-cut-link-after-a-failed-read.md).

## Tests
The four tests in `internal/keeper/tests/keepers/relaying_test.go` fail without the fix: a repair, a host that leaves, a new seat, and two keepers that cannot reach each other. `internal/rpc/relay_test.go` has relays that lie, refuse and stop.
A test that had this fault, and asked only for a warning, now gets the warning from a host that refuses the shelf.
A second model saw the old test fail because the loss is now repaired, and put its broken link back as a second case, in which the other keeper cannot relay.
A third model found that this second case has the broken link and both assertions of the test at 3a3fd73, and that the first case is kept. Both fail if the warning is altered.

On real processes with the same cut, all 12 files were repaired, none of 24 new seats moved, and all 12 stores that needed the host were taken. `host leave` ended in three runs of three.
At first a call that was already waiting was left to fail. `host leave` then did not end in two runs of two, since a late move of a leaving host's shelf was not tried again for hours ([B690](b690-a-leaving-host-waited-hours-after-one-late-move.md)).

## Attacked
First by its author, on real processes. Three of twelve hosts kept changing which two keepers of three they dropped, while files were stored, a holder died, and then a keeper and another holder.
Every store was taken, both losses were repaired within the deadline, and no keeper gave up its work. No host ran changed code.

Then by a model, on real processes, which found two faults in it. Both are fixed: a stolen key could use a relay to reach any service ([B660](b660-a-relay-joined-a-stolen-key-to-any-service.md)),
and a paused relay could earn a host a stall ([B661](b661-a-host-was-blamed-for-a-paused-relay.md)). These held:

- A link that refuses at once, in place of one that drops: a repair, `host leave`, 12 stores and 25 new seats, once each.
- A relay that is paused in the middle of repairs. Calls that are in it wait out their timeouts, and their moves are made again. In five runs the loss was repaired 8 to 24 s after the pause, of a deadline of 60.
- Six hosts paused in turn for half a grace, under stores. None got a relay or lost a seat.
- 460 stores in a minute with three links cut. No keeper's descriptors grew past 81, and the direct paths were taken again once mended.
- One keeper and three hosts of the previous release. That keeper relays nothing, but can be called through a relay.

By reading only: a relay can neither forge nor replay a call, and a call that is sent again was already allowed to arrive twice.

The fix also cures what a model that tested the core found in the previous release: with one broken link between two keepers of three, one of them tried no move at all, since it heard nothing of the other's hosts.
That showed in 4 of 5 runs, and in 1 of 3 later ones. With the fix it showed in none of 8, four with all ports cut and four with only gossip's, and nor did the false warning of overdue proofs that went with it.
