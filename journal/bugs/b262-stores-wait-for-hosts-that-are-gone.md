# B262: stores waited a day for older hosts that were gone for good

Status: fixed.

## Where it stands
Only older hosts in good standing now limit newcomers, so stores go on by themselves, and `end-wait` gives up no host. `TestNewHostsReplaceOlderOnesThatAreGoneWithoutTheAdmin` passes.
That was held back because a stranger's keys could use an outage, which [invited seats](../placing-invited-hosts.md) now prevent. In an open network that risk is part of [B44](b44-free-keys-take-new-files.md).

The sections below tell what came before that change.

## How it showed
Found by a model that tested the stores, and wrote none of the code, on real processes. At 3 of 9, seven of nine hosts died and seven new ones joined. The file that was lost could not be stored again (P27, P28):
`put` ended as `busy`, and would have for a day. Nothing that the admin could do changed that. It showed in three runs of three. With three older hosts left, the file was stored.
The simulator showed it again at 6c635dc: seed 103340, where the catalog waited for older hosts that had left, and seed 101464, where one of the last k older hosts forged its proofs.

## Cause
Since B44's fix, newcomers get at most n−k seats once k older hosts hold files. A host that is gone keeps its seats in a group that cannot be repaired, and so went on counting.

## Fix
`end-wait` now also gives up the hosts that are away at the time, and those do not count (`view/view.go`). Stores then go to the new hosts at once. The refusal and `status` say so.

## What was tried
To leave out every host that is gone, with no word from the admin, would end the wait by itself. It was not built. Keepers cannot tell hosts that are dead from hosts that are cut off or flooded, nor new honest hosts
from one stranger's keys. So an outage of five minutes would let those keys take whole files, which is B44 again. A store that waits loses nothing.

## Cost
A host's record has one more field (B393). After `end-wait`, a swarm that has fewer than k older holders left is as open to new keys as a new network.

## Tests
`TestNewHostsReplaceOlderOnesThatAreGoneWithoutTheAdmin` in `internal/keeper/tests/long`.

## Attacked
A model that wrote none of the fix killed five of six hosts on real processes, started five new ones, and ran `end-wait` two seconds later. Stores were taken, also after a restart of all keepers, and every file was read once the old hosts were back.
Another found that the word was dated by the wall clock, so if that was ahead, hosts that went later also counted as given up (B393).
