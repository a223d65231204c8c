# B2641: after a rollback, `status` at times neither counts nor names a file that only a lying keeper took, and that has one slot left

Status: open. Effect: repair.

## How it showed
Seed 182035 of the simulator broke `counted` and `warned` (P46, P47) in [the last check](../the-last-check.md).
A lying keeper had acknowledged a file. Six minutes later the keepers and five of its six hosts went back to backups from before that, which left it one slot of the two that it needs.

Many reports then named the file as being in no packing list. But those from about 57 to 59 minutes did not, and nor did those at 80 and 81, though they still counted two unlisted slots.

## Cause
Not traced, and no fix was tried. It has not been tried on real processes.

## Test
The saved plan `.ci/known-failures/b2641.json`.

## Known issue
After a restore, run `verify` on what was stored since the backup, whatever `status` says.
