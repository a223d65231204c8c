# B35: admission took more than heals in time after a sudden loss

Status: fixed.

## How it showed
With 5% of the hosts lost at once, a swarm that was still taking stores healed in 1.14 deadlines.

## Cause
The forecast supposed that the hosts leave over a third of the deadline, and took that third off. Stores were admitted until it reached the whole deadline.

## Fix
The forecast is for a loss that comes all at once, and stores are admitted up to 0.85 of the deadline (`keeper/forecast/forecast.go`). Without the third, forecasts of 0.85, 0.87 and 1.12
were met by storms of 0.83 to 0.87, 0.91 and 1.14. `status` also says so when the forecast is past the deadline, as after many hosts have left.

## Cost
A swarm holds about 38% less. 40,000 hosts on 100 Mbit/s are let hold 1.5 PB, and not 2.4. The target's 2 PB needs 135 Mbit/s, or 53,000 hosts.
A swarm that is near its limit refuses stores from a loss on, as it then has fewer links. Storms at the new limit later took about the whole deadline: see [B734](b734-storms-heal-later-than-the-forecast.md).

## Tests
`TestTheForecastIsForALossThatComesAllAtOnce` in `planner`, and `TestASwarmThatCouldNotHealInTimeRefusesStoresAndSaysSo` in `internal/keeper/tests/store`.

## Attacked
A second model undid the fix and saw its test fail, and checked the tests whose figures it changed. No storm was run.
