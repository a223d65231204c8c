# B642: `host leave` outlasted its `--timeout` while keepers came and went

Status: fixed.

## How it showed
A model saw `host leave --timeout 40s` run for over 200 s, once, at a deadline of 5 s. Another found a way to repeat that on real processes: no host could take the shelf, and the only keeper was stopped for 11 s in every 22.
`--timeout 25s` was still waiting after 97 s. With the keeper left running, it failed after 28. Whether the first sighting had this cause is not known.

## Cause
Any change in the line that the command prints counted as progress. That line also changes when no keeper answers, or the keepers are unsure, and again when they are back.

## Fix
Progress is a count of seats, needed shelves and shelves held that has not been seen before (`volunteer.Watch`).

## Cost
None. The command still notices its timeout only at its next look, which can be 10 s later, or 20 if no keeper answers.

## Tests
`TestKeepersThatComeAndGoAreNoProgress` in `app/volunteer`, which tests the new rule alone. On real processes, the case that showed the bug failed after 28 s.

## Attacked
By a model that did not write it, once, on real processes. A host left with 17 shelves over links of 4 Mbit/s, under stores and reads, while one keeper of three was killed and restarted.
That took 28 s, and `--timeout 15s` did not end it falsely. Every file was whole afterwards.
