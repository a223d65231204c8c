# B1985: where only n hosts have room, stores are taken though a loss could not be repaired

Status: limit.

## How it showed
A model that tested the core found it on real processes (P4, P54). At 2 of 6, six hosts had 1 GB and six had 10 MB. After 70 files a large host died, and two deadlines later 28 files still lacked a slot. `status` had not warned.

## Cause
The room for repairs was summed over all hosts, but the large ones had a seat in every later group.

## What is fixed
`status` warns once the hosts outside the n largest could not hold a shelf of every group (`report/room.go`). That goes by the mean shelf.

## Why the rest was called a limit
P28 says that stores are taken once n hosts have joined, and with just n hosts no lost host can be replaced. A network with n large hosts and some full ones is in the same state, so P28 and P54 cannot both hold there.
To refuse only when there are more than n would let any guest stop the stores of a network of n hosts, by joining with no room. The lost slots are rebuilt when a host with room joins.

## Tests
`TestStatusWarnsOnceOnlyNHostsHaveRoomForWhatIsStored` in `internal/keeper/tests/repair`.

## Why that argument fails
A second model reopened this. Keepers could refuse only where over n hosts are invited, which gives a guest no say. And P28 already gives way to P54 in a swarm that is short of room.
The argument holds only for a network of just n hosts.
Expected failure: `TestALossIsRepairedThoughAllButNHostsAreSmall` in `internal/keeper/tests/repair`. With no small host, the same steps left no slot lost.

The [empty reserve](../an-empty-reserve.md) does not end it, since the large hosts keep theirs, and have a seat in every group. The expected failure showed in six runs of six.

## The refusal that was tried
With over n invited hosts, `Admit` refused a store once the hosts outside the n largest could not hold a shelf of one more group. The expected failure still showed the bug, in three runs of three.
And one small invited host that joined n large ones then stopped all their stores, in three runs of three, and switching it off would start them again. That is [B1440](b1440-one-full-host-stopped-all-stores.md) over again, so it was not kept.
`TestASmallHostThatJoinsNLargeOnesStopsNoStore` guards against it.

## Why the rest is a limit
A network of just n hosts must take stores (P28), though it could replace none of them. Hosts that are full or tiny add nothing to that network, and take nothing from it.
So a rule that refuses stores for want of an (n+1)th large host either breaks P28, or lets a useless host stop stores by joining and start them by leaving (B1440).
Nor could it be complete: the n hosts may take their files first, and the small ones join afterwards. All that is left to do is to warn, and `status` does.

A model that tried to break this argument, by reading, found that it holds.
