# B1941: hosts that joined while a keeper's clock was fast stayed newcomers, and stores stopped

Status: fixed.

## How it showed
A model that tested the core found it on real processes. Eight hosts joined while the keeper's clock was a year fast. Two days after it was put right they were still too new for most seats, and `put` exited 5 (P74).

## Cause
A host's age and its offences went by dates in its record, and nothing corrected a date in the future.

## Fix
A host's keeper times such a date by its steady clock, as it does a loss ([B175](b175-a-wrong-clock-hides-an-old-loss.md)). After a day it rewrites the date as a day old (`members/dates.go`).
To rewrite it at once would let a keeper with a slow clock make newcomers old. So a clock that was fast can still add up to a day.

## Tests
`TestAHostComesOfAgeAndIsForgivenThoughItsDatesAreInTheFuture` in `keeper/members`.
