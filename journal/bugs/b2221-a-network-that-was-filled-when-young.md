# B2221: a network with very unequal links, filled when young, can heal late once its hosts have been replaced

Status: open. Effect: repair.

## How it showed
A model that tried the documents' claims found it by the keepers' own forecast (P54). No real network has been aged.
The target, on solid-state disks, is filled until it refuses stores, and then all its hosts are replaced. Its links lie within some doublings of their middle.

| doublings | forecast for the loss of 5% of the hosts |
|---|---|
| 1, which `plan` assumes | within the 30 minutes |
| 2 | 30m20s |
| 3 | 34m26s |

With hard disks, which are full sooner, all three are in time.

## Cause
Keepers admit by the links that can help now. In a young network all can, since each host has its share of the shelves. Later, quick newcomers have too few shelves to use their links.

## What was tried
No fix was built. By arithmetic, to admit up to 74% of the deadline, and not 85%, would cover three doublings. That would also shrink every network that has aged or has equal links, and [refuse the stores of the storm drills](../admitting-stores.md).
A fix would have keepers age their own hosts' links, as `plan` does for made-up ones.

## Tests
`TestWhatAYoungSwarmAdmitsIsStillForecastToHealInTimeOnceItHasAged` in `app/plan` has the expected failure.

## Known issue
Stores stop, and `status` warns, once the forecast passes 85% of the deadline. Add hosts then. `holdfast plan --spread 3` gives the room that such a network keeps.
