# B2784: a file with fewer than k slots at public addresses is neither moved out of a private network nor repaired there

Status: open. Effect: loss.

A new host pulls what it rebuilds, so one outside cannot use slots inside. It takes a file that was stored [before such hosts were refused seats](b2783-hosts-on-the-keepers-network.md), or while the network was private.

Nothing is freed. The file can be read from inside, `stat` does not call it whole, and `status` counts it. Give its hosts public addresses, or store it again from inside.

## It is not repaired inside either
A second model stopped one holder of such a file, on fake time, with a free host inside. While the network was private the slot was rebuilt. Once it was public, the slot was still lost after four deadlines:
a host inside gets no shelf, and one outside cannot read. With no host outside, the holder was not even declared gone. So ordinary churn destroys a file that ba470c3f would have kept, and an upgrade alone brings that about. `status` warns, and `holdfast scope private` lets hosts inside take shelves again.

## What would fix it
A repair would take a host inside as a stand-in, while the group has fewer than k slots outside. To move the file out, the old host would send its shelf to the new one.

## Tests
`TestAFileIsMovedOutOfAPrivateNetwork` and `TestAFileThatOnlyHostsInsideCanReadIsStillRepaired` in `internal/keeper` are expected to fail.
