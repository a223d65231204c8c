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
By arithmetic, to admit up to 74% of the deadline, and not 85%, would cover three doublings. That would also shrink every network that has aged or has equal links, and [refuse the stores of the storm drills](../admitting-stores.md).

In [the attempt](../unmerged/b2221-attempt.patch), keepers age their own hosts' links, as `plan` does for made-up ones, and count no more than would then be usable. These are the shares of all links that count, in young networks:

| hosts, and the shelves of a typical one | doublings | as it is | with the attempt |
|---|---|---|---|
| 40,000 and 600 | 3 | 0.86 | 0.73 |
| the same | 0 or 1 | 1 | 0.86 |
| 1,000 and 600 | 0 | 1 | 0.78 |
| 48 and 48 | 0 | 1 | 0.60 |

It was not kept. A small network would lose two fifths of its capacity at an upgrade, though its hosts may never be replaced.
And a forecast for future hosts must guess their links. Ours took those of all members, so keys that hold nothing could raise the capacity by a fifth, or take it to zero. That fails `TestKeysMoveNoFigureOfTheHonestHosts`.
To weigh the links by shelves might mend that, and was not tried.

## Tests
`TestWhatAYoungSwarmAdmitsIsStillForecastToHealInTimeOnceItHasAged` in `app/plan` has the expected failure.

## Known issue
Stores stop, and `status` warns, once the forecast passes 85% of the deadline. Add hosts then. `holdfast plan --spread 3` gives the room that such a network keeps.
