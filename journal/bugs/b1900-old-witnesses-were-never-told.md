# B1900: stores went on with new witnesses, though the old ones had never heard of the change

Status: fixed.

## How it showed
A model that checked the argument of [B55](b55-the-admins-word.md) found it by reading, and then showed it on fake time. Three witnesses answered pings and got no mark. The list grew, and a file was acknowledged on the new ones' word alone.
A backup from before, started without `--restored`, would ask only the three.

## Cause
The old list was told after the change was written, and a failure to tell it was ignored.

## Fix
The catalog keeps the former list until half of it has been told. Meanwhile a store needs both lists. If the former cannot be told, the change is undone.

## Cost
One more write to the catalog for each change of witnesses.

## Tests
`TestNewWitnessesDoNotStandInForOldOnesThatWereNeverTold` in `internal/keeper/tests/witnesses`.
