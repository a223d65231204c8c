# B730: hosts with over a third of the seats can stop all repair

Status: fixed.

## How it showed
Found by a model that read the documents. The threat model admitted it under [B36](b36-stallers.md), whose fix does not reach it.
On fake time, at 2 of 4, two of a file's holders answered other hosts' pings and no other call. Two deadlines later their slots had not been rebuilt, though hosts were free (P4).
Without the trigger the test finds nothing. It has not been run on real processes.

Seed 52248 at 2e387c5 shows that a large outage lowers the share, since the seats of gone hosts are not counted. After 24 of 40 hosts had gone, 11 liars with 23 of 168 seats stopped the only keeper's clock.
The 24 came back, but were not taken for good again in the four hours that the run lasted. Stores and `end-wait` were refused too, and `status` warned.

## Cause
A keeper that misses hosts with over a third of its seats, which other hosts reach, takes the fault for its own, and stops the clock by which it times hosts (`Reach.Blind` in `judge/clock.go`).
It sees the same whether those hosts ignore it or its own network is broken.

## Fix
Doubt stops no clock. It excuses the silent host alone, for four graces and a quarter, which is 21 minutes by default (`judge/doubt.go`). The catalog saves its age, so a restart does not renew it.
It ages until the host has given the proofs that it missed. After two graces the host's shelves count as at risk, so rebuilds that cannot wait begin. Time in which no prober answers is free, since nothing could be rebuilt then.

## Cost
Keepers that are all cut off from most hosts for over 21 minutes move those hosts' seats, with no offence. That takes room on the hosts in reach.
Repair that is not urgent begins only then. By reading, hosts that erase a slot and hide only when its proof is due can make it late by up to a period.

## Tests
In `internal/keeper/tests/members`, `TestHostsWithOverAThirdOfTheSeatsThatAnswerOnlyProbersAreReplaced`, with and without restarts, and `TestKeepersThatAreCutOffFromMostHostsForHoursBanNobodyAndLoseNothing`.
The simulator makes the long cut if it is given `--faults keeper-blind-hours`.
