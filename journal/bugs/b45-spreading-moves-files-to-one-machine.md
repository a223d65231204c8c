# B45: spreading moved over n−k slots of every old file to one stranger's machine

Status: fixed.

## How it showed
200 keys on one machine joined from 200 addresses, each with a region of its own. Within twelve deadlines the keepers had moved 17 of each
file's 24 slots there. The machine left, and 16 of 16 files could not be read.

## Cause
A region may have twice its share of the machines, and each key passed for a machine. The honest hosts' one region then seemed small, so
their shelves were misplaced, and only the stranger's hosts were in other regions.

## Fix
A shelf is misplaced only if its machine has too many of the group's seats. A label is a host's own word, and now takes no shelf from anyone.
[B44](b44-free-keys-take-new-files.md) makes the machines real, and bounds what newcomers can be given. A misplaced shelf moves only to a host that is a day old.

## Cost
A group that was placed when there were few regions is no longer moved into new ones. It spreads only as its seats are repaired.
Groups spread to new machines after a day, where it was a quarter of one.

## Tests
`TestALabelTakesNoGoodShelfAway`, `TestSpreadingMovesNoGoodShelfToANewcomer` and `TestLabelledNewcomersDrawNoShelvesFromUnlabelledHosts`.

## Attacked
A second model found that new keys with an address each still drew over n−k slots of old files from honest hosts that shared one address; spreading now passes over newcomers.
Keys that stay for a day can still do so to a swarm on fewer than k subnets, which is [B54](b54-one-owner-many-hosts.md).
