# B3952: in one modelled run of an old network, a sound host was replaced

Status: open. Effect: repair. Not reproduced.

## How it showed
Seed 730442602 of [the model](../figures-of-release-0.2.md#the-model), with `--hard-disks --age 30`, counted 758 good shelves as moved wrongly. Two other seeds had none. No honest host was banned, and the storm healed in 0.83 of the deadline.
It was not traced, so the model may be at fault.

## Known issue
An honest host may lose its seats in an aged swarm. That costs repair, and no file.
