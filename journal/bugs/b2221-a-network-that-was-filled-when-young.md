# B2221: a network of a thousand hosts or so, filled when young, can heal late once its hosts have been replaced

Status: open. Effect: repair.

## How it showed
A model that tried the documents' claims found it by the keepers' own forecast (P54). No real network has been aged.
A thousand of the target's hosts are filled until they refuse stores, and then all are replaced. The forecast for the loss of 5% is then past the deadline.
In `drill model`, such a swarm aged for 15 days [healed in 0.98 to 1.15 deadlines](../admitting-host-by-host.md#the-model).

It was first reported of the target itself, with very unequal links and quick disks. That test let the young swarm use all its links, which keepers do not: a host is filled for twice the typical link at most.
Filled so, the target's forecast stays within the deadline, with links within one doubling of their middle or three.

## Cause
Keepers admit by the links that can help now. In a young network nearly all can, since each host has its share of the shelves. Later, newcomers have too few shelves to use their links.
That is worse where a lost host has a shelf for most of the others, since they then fill by their age, whatever their weights.

## What was tried
By arithmetic, to admit up to 74% of the deadline, and not 85%, would have covered the first report. That would also shrink every network that has aged or has equal links, and [refuse the stores of the storm drills](../admitting-stores.md).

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
Stores stop, and `status` warns, once the forecast passes 85% of the deadline. Add hosts then. `holdfast plan --hosts N` gives the room that such a network keeps.
