# B3832: `status` forgot a host that is too old, once it had lost its seats and its keeper had restarted

Status: fixed.

## How it showed
Seed 146907 of the check's `upgrade` from ba470c3f broke P75, as one run of ten. One host was never upgraded. Its shelves were rebuilt elsewhere and a keeper was restarted.
Of the next five reports, three did not warn of it. All showed it as gone, and no slot was at risk.

## Cause
Only a failed ping shows that a host is too old, and a gone host with no seat was not pinged, since it would join if it came back. One that is too old cannot join.
So a keeper that restarted never learned of it, and the others kept what they had last heard.

## Fix
A host is pinged for as long as it is known to be too old, and a keeper that starts is told of such hosts in its first gossip. Nothing changes in a network that has none.

If all keepers restart together, or the host first runs again after it has lost its seats, it counts only as gone. To ping every gone host would cost a large network far more than the warning is worth.

## Tests
`TestAKeeperThatStartsLearnsWhichOfItsHostsAreTooOld` in `internal/keeper/members` fails without the fix. The pings were tried once on real processes: the warning outlasted a restart of each of three keepers, and ended when the host stopped.
