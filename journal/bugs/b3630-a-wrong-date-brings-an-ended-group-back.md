# B3630: with wrong dates, a shelf in the trash brought an ended group back

Status: fixed.

## How it showed
`check/run bin/skewed --wrong-clocks --scenario terms --seed 2` broke P395 and P396 at c4dc6103. No permanent file was harmed, and no term ended early.

Keepers logged 21 groups as recovered from their shelves, though no catalog was lost. One was traced. It had ended, and its seats' shelves had left the trash. An earlier holder still had its shelf in the trash from a handover, where it stays for a week.
The group's files were listed again with that one slot, so they were `unavailable`, and not `expired`. Slots were rebuilt for such groups, and 153 temporary slots or shelves were still on the disks when the check looked.
Some of those may only have been late, since a wrong date puts an end off by a term, and the scenario does not wait that long.

## Cause
A group's record is deleted a term after its end. A shelf of a group with no record is taken for one of an ended group only if the date in the group's ID agrees (`deletedRecord` in `keeper/recovery`), since a stolen key can delete any record.
With a wrong date the group was recovered, and ended a term later. By reading, that repeated for as long as the shelf was in the trash.

## Fix
An inventory that finds a shelf of an ended group in the trash, under a keeper's label, gives the record its whole time again once half of that has passed (`keepEnded` in `keeper/recovery`). That is one write for such a group in half a term.

A host that is away for longer than half a term can still bring a group back, if the dates are wrong. Its files are then `unavailable` until it ends again. Nothing but the date tells that from a record which a stolen key has deleted.

## Tests
`TestAnEndedGroupKeepsItsRecordWhileAShelfIsInTheTrash`. The same run of the check then recovered no group, and kept P395. It still found 42 temporary slots or shelves, as groups were ending when it looked.
That is the term by which a wrong date puts an end off. A copy of the scenario that waited one term longer kept every promise. The scenario itself was not changed, so with `--wrong-clocks` it can still report P396.
