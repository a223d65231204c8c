# B2060: `stat` says `lost` of a file whose slots are on copies with no seat

Status: fixed.

## How it showed
A model that tested the fix of [B51](b51-nothing-without-keepers.md) found it on real processes (P25). With two keepers of three down, all six holders of a file lost their shelves, three at a time, and the last keeper had them copied.
When the quorum returned, `stat` said `lost` for 2 to 4 s, while `get` read the file.

## Cause
`stat` judged a file by its seats alone. These fail their challenges before repair has given them to the copies. Readers are also sent to shelves with no seat.

## Fix
Before a file is called lost, each lost slot's spares and copies are challenged (`lookup/stat.go`). If one passes, the slot is `suspect`. With k of those the file is `unavailable`, or `repairing` if the client can read it.

That first fix counted a copy only if the keeper knew of it, and its host answered. Now a copy's host has the grace that a holder has.
And each host that has given no inventory since its keeper started, or was without a quorum for half a grace, may have one slot (`View.Unseen`). The end of such an outage asks all hosts for one.
That doubt ends when the host is gone, and after four graces at most, or one host could withhold the answer for good.

## Cost
A `stat` of a file that seems lost sends a challenge for each spare of its lost slots, within the same time limit as before.
After a keeper starts, a file that is lost can be `unavailable` until the silent hosts are gone, or for 20 minutes beside a keeper of 0.1.0. A name that resumes past a lost version waits as long.

## Tests
`internal/keeper/tests/reads/stat_copies_test.go`. Its earlier expected failure kept the copies' hosts off for a whole deadline. `lost` is then the right answer, as it would be for holders.
