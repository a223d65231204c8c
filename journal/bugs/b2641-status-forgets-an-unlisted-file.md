# B2641: after a rollback, `status` at times neither counted nor named a file that only a lying keeper took, and that has one slot left

Status: fixed.

## How it showed
Seed 182035 of the simulator broke `counted` and `warned` (P46, P47) in [the last check](../the-last-check.md).
A lying keeper had acknowledged a file. Six minutes later the keepers and five of its six hosts went back to backups from before that, which left it one slot of the two that it needs.

Many reports then named the file as being in no packing list. But those from about 57 to 59 minutes did not, and nor did those at 80 and 81, though they still counted two unlisted slots.

## Cause
An unlisted file on fewer than k shelves is taken for the remains of a failed store, unless the catalog may have forgotten it. That went by the shelf's label: was its mark in lost history?
Here the label was from the first generation, which the backup had in full. The file came later. Honest keepers listed it, since k shelves proved it, and the rollback lost that generation.
A list can grow at any time after the label, so the question was the wrong one. No lying keeper is needed for that: a failed store that k shelves prove is listed too, and a second offer of it is then acknowledged.

The reports that did name the file were an accident. For a while after each handover the catalog had the one slot on record twice, for the old host and the new, and so counted two shelves.

## Fix
A shelf's unlisted files may have been forgotten if any history after its label was lost (`ForgotSince` in `keeper/catalog/loss.go`).

## Cost
After a rollback, `status` also names what failed stores have left on shelves of earlier generations, and `purge` spares it. That was already so for shelves of the generation that was cut short.

## Tests
`TestAFileOnAShelfFromBeforeLostHistoryIsWarnedOf` in `keeper/recovery`. The seed passes at ba470c3f with this fix alone, and its saved plan is deleted. It has not been tried on real processes.
