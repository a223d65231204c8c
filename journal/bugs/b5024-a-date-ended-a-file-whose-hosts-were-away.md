# B5024: after a restore, a keeper's date alone ended a file whose hosts were away

Status: fixed.

## How it showed
A model that read the code found it, and showed it on fake time. A keeper was restored with an empty index and a date that was a day ahead, while a temporary file's holders were away.
When they came back their shelves went to the trash, and were erased 69 s into a term of 120 s. That broke P393 and P402.

## Cause
A backup can bring back the record of a group that has ended, whose list nobody has. So that this held nothing up, `keeper/expiry` ended such a group at once, if its date was past and over n−k holders lacked the shelf. It counted a holder that was gone as lacking it.
To count only holders that answer is not enough. The shelves may have moved since the backup, to hosts that are away.

## Fix
The date no longer ends anything. A holder that says that it has no shelf only loses its seat, which any shelf that turns up can take. The group is then abandoned, and so keeps no keeper from challenging hosts.
It ends as any other does: in a settled catalog, once the catalog's clock has counted its term.

## What it cost
Such a group stays in the catalog for the rest of its term by the restored clock, and until `end-wait`.

## Tests
`TestNoDateAloneEndsAFileWhoseHostsAreAway` failed before the fix, both with the backup's holders and with new ones. `TestAGroupWithNoListWhoseHostsNeverReturnHoldsNothingUpAndEnds` covers hosts that never return.
