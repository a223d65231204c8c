# B5654: three of the drill's excuses are wider than they need be

Status: open. Effect: tests. Not reproduced.

## How it showed
A model that had written none of them read the latest changes to the judge. It narrowed three other excuses, and left these. No run is known in which one hid a fault, and no story has been written for them.

| rule | what it would miss |
|---|---|
| `progress`, since [B3983](b3983-one-lucky-store-is-the-judges-witness.md) | A blocked file, whenever refusals outnumber the stores into open groups |
| `settled` | One stuck move, if two liars are asked in turn for another seat within a grace |
| `not-robbed`, since seats are levelled | A sound seat that goes to an emptier host which had the slot but never the seat, and was silent for a grace while the seat changed hands |

## Cause
Each counts or infers what the record did not have. The simulator now records swaps, so the last could demand one.
