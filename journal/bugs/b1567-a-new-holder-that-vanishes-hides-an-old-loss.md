# B1567: `status` did not warn of an old loss whose new host vanished at once

Status: fixed.

## How it showed
A model that ran seed 33013 of `drill promises` saw it break `warned` (P47). A slot was rebuilt on a host that was cut off at once, and `status` then gave no warning of the old loss.

## Cause
[B753](b753-a-mostly-down-host-gives-a-loss-a-new-date.md)'s fix kept the date of a loss only if the new holder had already been down. The drill's run was not kept, but a test on fake time shows the same.

## Fix
Every repair of a lost shelf keeps its date in the group's record. The loss is over once the new holder has stayed up for 75 s (`seats.KeepDate`).

## Cost
About 25 bytes in the record of a group that has been repaired. Each repair removes the dates that are a deadline old.

## Tests
`TestALossKeepsItsDateIfItsNewHolderVanishesAtOnce` in `internal/keeper/tests/repair`.
