# B1012: the last seats of a lost catalog were rebuilt, though their hosts had them

Status: fixed.

## How it showed
With 5,000 hosts and 3 million seats, 136 shelves were rebuilt in the minute before their hosts' claims arrived.

## Cause
Repair waited only while each minute brought back a twentieth more seats. The last few thousandths come more slowly.

## Fix
While each minute brings an eighth of the seats that are still missing, only endangered groups have their vacant seats rebuilt.

## Tests
`TestTheLastSeatsAreAwaitedWhileAnEighthOfThemComeEachMinute` in `internal/keeper/view`.
