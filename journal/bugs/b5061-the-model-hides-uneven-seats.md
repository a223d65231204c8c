# B5061: `drill model` makes repair among home machines look about twice as quick as it would be

Status: open. Effect: tests.

## How it showed
A model that studied the heal time found it. Under homes' outages the seats grow uneven, and the fullest hosts have 2.8 times the mean. Proofs then take three quarters of such a host's disk.
With that charged, an aged swarm of 2 PB healed in 1.1 to 1.4 deadlines, where the model gives 0.5 to 0.65 (P4, P54). No real disk has confirmed either figure.

## Cause
`spinDisks` (`drill/model/disks.go`) takes the same share of every disk for proofs, whatever its host holds. Nothing levels the seats again: a host that returns does not get its own back.

In the corrected model, to let a standby take its seat back from a much fuller holder raised what homes admit from 1.14 PB to 1.47. Neither change is built. See also [B2221](b2221-a-network-that-was-filled-when-young.md).

## Tests
Expected failure: `TestAHostWithMoreSeatsHasLessOfItsDiskLeftForRepair` in `internal/drill/model`.

## Known issue
Keepers go by their own forecast, which stops such a network at about 1.2 PB. Size a network with `holdfast plan --outages home`, and not by the model's heal times.
