# B1312: a slot that is erased shortly before its host vanishes is dated from the silence

Status: limit.

## How it showed
Found by the simulator: seeds 200367 at b117858 and 20694 at 94cfec7 broke `warned`. In the second, a lying host erased one slot, and left 14 minutes later, before its next challenge.
The slot was not rebuilt for 42 minutes, and when its loss was 29 minutes old `status` did not yet warn of that age.

## Why it stays
The keepers saw just what they would have seen if the host had kept the slot until it left. To be safe they would have to date every gone host's slots from their last proof, which is up to two thirds of a deadline earlier.
Nearly every storm would then bring a warning of a late repair, and an admin would learn to ignore it. The warning is late by a period at most, and the repair is not.
