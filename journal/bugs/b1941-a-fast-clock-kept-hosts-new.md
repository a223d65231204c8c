# B1941: hosts that joined while a keeper's clock was fast stayed newcomers, and stores stopped

Status: fixed.

## How it showed
A model that tested the core found it on real processes. Eight hosts joined while the keeper's clock was a year fast. Two days after it was put right they were still too new for most seats, and `put` exited 5 (P74).

## Cause
A host's age and its offences went by dates in its record, and nothing corrected a date in the future.

## Fix
Ages and offences go by [the catalog's clock](../one-clock.md). A first fix rewrote a date in the future once keepers had known it for a day.

## Tests
`TestNoDateMakesAHostOldOrKeepsItNew` in `keeper/members`.
