# B5530: a rehearsed restore stopped the names of the config that it had used, on the real network

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes (P17, P78). A copy of a keeper ran with no host in reach, got `--restored` and `end-wait --yes`, and was asked about a file, as the runbook has it.
On the sound network that config's names and unknown IDs were then `unavailable`, and the error advised `--restored`, which ends `not_found` for good. No release had this bug.

## Cause
With all its witnesses given up the copy was believed, and so gave its reader a [mark](../clients-keep-marks.md), which the real catalog lacks.

## Fix
A catalog with no witnesses acknowledges nothing, so it gives no mark (`GiveMark`).
A copy that is given hosts of its own is just like a keeper's replacement, whose marks must count ([B21](b21-second-catalog.md)). So the runbook has a rehearsal use a copy of the config, and the error now names that cause too.

## Tests
`TestARehearsedRestoreLeavesItsClientNoMark` in `internal/keeper/tests/witnesses`.
