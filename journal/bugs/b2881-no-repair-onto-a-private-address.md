# B2881: in a public network a lost slot is not rebuilt, if the only hosts that could take it have private addresses

Status: open. Effect: loss.

## How it showed
A second model tried it on real processes, at 2 of 6 (P4). A network of ba470c3f had a keeper at a public address, and seven hosts at 10.0.0.x. After the upgrade one holder was killed.
Three deadlines later its slots were still lost, though the seventh host was idle. After 40 s it had not even been declared gone, which takes 5 s. With `holdfast scope private` they were rebuilt.

## Cause
[Such a host counts as leaving](../hosts-at-private-addresses.md), and no repair goes to a leaving host. A fix would let it stand in, as a guest does for an invited host.

## Why it is a loss
Another model added four hosts with public addresses, on fake time. The slot was still lost after four deadlines, since those cannot read the slots inside. So nothing repairs such a file, and ordinary churn destroys what ba470c3f would have kept.

## Known issue
`status` warns of the private addresses and of the late repair. Until the admin acts, each host that goes takes such a file nearer to loss. Add hosts with public addresses. If the file also has [too few slots outside](b2784-no-rebuild-out-of-a-private-network.md), run `holdfast scope --dir network private` until it is repaired.

## Tests
`TestALostSlotIsRebuiltAtAPrivateAddressIfNoOtherHostCanTakeIt` in `internal/keeper` is expected to fail.
