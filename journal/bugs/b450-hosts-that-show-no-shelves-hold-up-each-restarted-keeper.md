# B450: while keepers restarted in turn, k hosts that showed no shelves stopped all repair

Status: fixed.

## How it showed
Found by a model that tested the fix of [B277](b277-keepers-that-restart-in-turn-never-end-a-scan.md), on real processes, with k = 2 and a deadline of 60 s. Three keepers started again from their own disks.
Two hosts that held nothing answered pings, but could not read their data folders. The keepers then restarted in turn, each every 15 s, and a holder was killed.
Its shelf had no new seat after 100 s, and got one only after the restarts had stopped (P4). It was the same if the restarts began after the scan had ended. `status` warned.
With sound hosts, or with no restarts, the repair took under 20 s.

## Cause
A keeper that starts is in the scan until fewer than k hosts are unheard, or for four graces, and moves no seat meanwhile. B277 counted those graces from the start of the generation only if the catalog had gone back,
and only until the wait had ended. At all other times each keeper counted from its own start.

## Fix
The exception is gone: in any generation, a keeper that starts counts the time that has passed as used (`Scan.limit` in `keeper/view/phase.go`). It then comes to the same phase as a keeper that has run on.

## Cost
That of B277, in every generation: a keeper whose clock is twenty minutes ahead may scan for only one minute after a start from disks. `not_found` still needs the admin's word, or a grace and fewer than k hosts unheard.

## Tests
`TestHostsThatShowNoShelvesDoNotHoldUpEachKeeperThatRestarts` in `keeper/view`. With the fix, both of the real cases are repaired within 15 s.

## Attacked
So far only by its author: the runs under B277 with lost disks and with a backup were made with this fix.
