# B3952: the model counted the shelves of a host that had left for good as moved wrongly

Status: no bug.

## How it showed
Seed 730442602 of [the model](../figures-of-release-0.2.md#the-model), with `--hard-disks --age 30`, counted 758 good shelves as moved wrongly. Two other seeds had none. No honest host was banned, and the storm healed in 0.83 of the deadline.

## Cause
The seed replays, with `--keepers 1`, and we logged each such move. All 758 shelves were on one host. It was away for 215 s, came back, and then left for good.
It was gone 90 s after that. The two add up to the 305 s that the judge waits, so it had been back for too short a time to answer a ping.
`noteMove` in `drill/model` goes by the latest silence alone, which was shorter than the grace. No host that stayed lost a seat.
