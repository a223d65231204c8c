# B754: on a network's first day, a group with a false date makes every host a newcomer

Status: fixed.

## Where it stands
Founders and the date of the first store were deleted with the coming of [invited seats](../placing-invited-hosts.md), so placement reads no group's date. A lost catalog limits newcomers on a guess only until
the hosts that have joined it have shown their shelves. The test is now `TestAGroupWithAFalseDateStopsNoStore`, and passes.

The sections below tell what came before that change.

## How it showed
Found by the simulator: seed 103324 at 6c635dc, traced by a developer who wrote none of the code at fault. A stolen key had a host open a shelf of a group whose name was dated half a year back,
and made the keeper think that its catalog had gone back in time. One host with seats was dead. New stores ended as `busy` for 57 minutes, until the admin ran `end-wait`.

## Cause
Founders are the hosts that had joined by the swarm's first store, and that is the oldest date in any group's name. With a false one, every host that is under a day old is a newcomer.
While a catalog waits for hosts, newcomers get at most n−k seats of a group, so none could be opened. Once it has stopped waiting, a swarm of newcomers stores as a new network does, which is [B44](b44-free-keys-take-new-files.md).

## What was tried
Nothing was built. To count only groups that have files would not stop a key that can store one. To ignore old dates would make founders of strangers after a lost catalog, where the old dates are the true ones.

## Tests
`TestAGroupWithAFalseDateStopsNoStore` in `internal/keeper/tests/long`.
