# B1041: a removed key's label took the seat of a host that a keeper had not heard yet

Status: fixed.

## How it showed
Seed 330 of the simulator broke `not-robbed`. A thief had a host copy a shelf under a forged label, which also began a scan. The key was removed, and the keepers then restarted. No file came nearer to loss.

## Cause
During a scan, a forgotten assignment displaces a holder that shows no shelf to compare it with. A keeper that has just started has heard no holder, and the rule did not ask who had signed.

## Fix
A removed key's assignment displaces such a holder only once the seat is lost. Its shelf is a source then, as before.
