# B3979: the warning of a late repair can lapse as the lost host is declared gone

Status: open. Effect: misleading. Not reproduced.

## How it showed
Seed 9300567 of the simulator broke `warned` (P47) at 5007672d, in one report. A host had died while all others were away, and the keepers kept restarting.
`status` warned that its loss was 29 minutes old. A minute later, 3 s after the host was declared gone, it still counted lost slots, but gave no such warning. The seat moved a minute after that.

## Cause
It was not found. Either the verdict gave the loss a later date, since no prober could confirm most of that silence, or the report fell between the host's verdict and the next count of the losses.

## Known issue
While keepers keep restarting, `status` can stop warning of an overdue repair shortly before it is done. It still counts the lost slots.
