# B1312: a slot that is erased shortly before its host vanishes is dated from the silence

Status: fixed.

## How it showed
Found by the simulator: seeds 200367 at b117858 and 20694 at 94cfec7 broke `warned`. In the second, a lying host erased one slot, and left 14 minutes later, before its next challenge.
The slot was not rebuilt for 42 minutes, and when its loss was 29 minutes old `status` did not yet warn of that age.

## Cause
The keepers saw just what they would have seen if the host had kept the slot until it left. Its last proof can be a period earlier.

## Fix
`status` warns as soon as a gone host's shelves could be that old, in words of their own (`warnOfEarlierLoss` in `keeper/report`). `oldest_loss_seconds` still goes by the silence.
If it went by the last proof, nearly every storm would raise the alert of a late repair, and an admin would learn to ignore that.

## Cost
Any repair that has not ended 7½ minutes after its host left brings this warning, so most storms do.

## Tests
`TestStatusWarnsThatAGoneHostsSlotsMayHaveBeenLostForADeadline` in `internal/keeper/tests/repair`.
