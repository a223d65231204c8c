# B1132: on real machines whose disks are not the limit, a storm takes up to a quarter longer than its forecast

Status: open. Effect: repair.

## How it showed
Two storms on 60 machines with round trips of 60 ms took 0.85 and 0.93 of a deadline of two minutes. The forecast for their links is about 0.75. [The runs](../hard-disks.md#the-answer).
A swarm with quick disks that is filled to the limit of 0.85 might so miss the deadline.

## Cause
Not traced. The allowance for links comes from storms on one machine, whose round trips are scaled with the deadline. These were not, so they weigh 15 times as much as at the default deadline.
In the slower run the machines' two cores were also three quarters busy, much of that with the network's tunnels.

## Tests
`TestB1132AStormOnRealMachinesOutlastsTheForecastForLinks` in `keeper/forecast` is the expected failure. It compares the forecast with the measured storm, and runs none.
