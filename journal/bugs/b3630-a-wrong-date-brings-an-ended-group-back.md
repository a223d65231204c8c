# B3630: with wrong dates, a shelf in the trash brings an ended group back

Status: open. Effect: requests. Not reproduced.

## How it showed
`check/run bin/skewed --wrong-clocks --scenario terms --seed 2` broke P395 and P396 at c4dc6103. It has been run once, and no Go test shows this yet. No permanent file was harmed, and no term ended early.

Keepers logged 21 groups as recovered from their shelves, though no catalog was lost. One was traced. It had ended, and its seats' shelves had left the trash. An earlier holder still had its shelf in the trash from a handover, where it stays for a week.
The group's files were listed again with that one slot, so they were `unavailable`, and not `expired`. Slots were rebuilt for such groups, and 153 temporary slots or shelves were still on the disks when the check looked.
Some of those may only have been late, since a wrong date puts an end off by a term, and the scenario does not wait that long.

## Cause
A group's record is deleted a term after its end. A shelf of a group with no record is taken for one of an ended group only if the date in the group's ID agrees (`deletedRecord` in `keeper/recovery`), since a stolen key can delete any record.
With a wrong date the group is recovered, and ends a term later. By reading, that repeats for as long as the shelf is in the trash. To keep the record while any host has a shelf of the group would avoid it.

## Known issue
If keepers' dates are wrong, a file whose term has ended can be `unavailable` for a further term or more, and not `expired`.
