# B5100: stores took the room for repairs while only n hosts were heard

Status: fixed.

## How it showed
A model that tested the [empty reserve](../an-empty-reserve.md) found it on real processes (P271, P4, P54). Seven hosts at 2 of 6 were full with 37 files, and a `put` waited for room.
The keeper and one host restarted, and the host took half a grace longer. In that time 21 more files were taken. Another host then died, and its slots stayed lost. An outage of over a grace did the same.

## Cause
The reserve was zero unless over n hosts were in good standing and had answered since the keeper's start.

## Fix
`measureReserve` in `keeper/view` goes by the seats in the catalog, whether or not their hosts have been heard. A host that has gone, or has come back with no seat, counts for a day with the share that its record says it held, or with its shelves that have no seat.
The share can only keep the reserve from falling, so n hosts that replace one of themselves do not get one. A keeper that has just started has no earlier figure, and goes by the share alone.

A first version took an absent host to have no free room. Its test then failed now and then, when that host had drawn few seats. A second went by the share alone, which a host's return can erase.

## Cost
A full swarm that is left with n hosts refuses stores for another day. So may n hosts that are over half full, if one is replaced and a keeper restarts within that day.

## Tests
`TestStoresLeaveTheReserveWhileOnlyNHostsAreThere` in `internal/keeper/tests/repair`. Three of its cases failed without the fix. The fourth guards a host that is back with no seat, which the scaling of B5101 could take for a new one.

On real processes the loss after the restart now heals. In the outage the `put` stores nothing, but the later loss meets [B490](b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md), as it does with no `put`.
