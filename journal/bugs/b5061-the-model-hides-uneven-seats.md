# B5061: `drill model` made repair among home machines look about twice as quick as it would be

Status: fixed.

## How it showed
A model that studied the heal time found it. Under homes' outages the seats grew uneven, and the fullest hosts had 2.8 times the mean. Proofs then take three quarters of such a host's disk.
With that charged, an aged swarm of 2 PB healed in 1.1 to 1.4 deadlines, where the model gave 0.5 to 0.65 (P4, P54). No real disk has confirmed either figure.

## Cause
`spinDisks` (`drill/model/disks.go`) took the same share of every disk for proofs, whatever its host held. And the forecast that the model printed counted links alone: 1.2, where the keepers' own was 1.9 to 2.5.

## Fix
Each slot costs its host's disk 1.4 seeks in a proof period. The forecast counts disks and the day's trash, as the keepers' does, and each storm's report says how many PB they would admit.
The entries that quoted the old figures now say so.

## Cost
`--disk-busy` no longer includes proofs, so its default is 0.1 and not 0.37. `--proof-seeks` sets their cost.

## Tests
`TestAHostWithMoreSeatsHasLessOfItsDiskLeftForRepair`, which was the expected failure, and `TestTheModelsForecastCountsDisksAndTrash`, in `internal/drill/model`.

The seats themselves are now [levelled](../levelling-the-seats.md). That entry has the new figures, and a second error of the model's: it made a newcomer of each host that came back.
