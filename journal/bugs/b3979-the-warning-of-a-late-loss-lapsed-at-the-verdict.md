# B3979: the warning of a late repair lapsed as the lost host was declared gone

Status: fixed.

## How it showed
Seed 9300567 of the simulator broke `warned` (P47) at 5007672d, in one report. A host had died while all others were away, and the keepers kept restarting.
`status` warned that its loss was 29 minutes old. A minute later, 3 s after the host was declared gone, it still counted lost slots, but gave no such warning. The seat moved a minute after that.

## Cause
While a host is silent, `status` dates its loss from the spell of silence that is saved in the catalog. The verdict dated it from when the present keeper had begun to listen, and replaced the spell.
So a loss grew younger if a keeper had restarted during the silence: in the test, from 25 s to 4 s at a deadline of 20 s. It stayed so until the repair. That fits the seed, which was not replayed.

## Fix
Both ways to the verdict date the loss from the spell, if that is earlier (`Spell.Backdate`). When a host is declared gone has not changed.

## Cost
Such a loss now comes earlier in the order of repairs, as its age says that it should.

## Tests
`TestTheWarningOfAnOldLossOutlastsItsHostsVerdict` in `internal/keeper/tests/status`.
