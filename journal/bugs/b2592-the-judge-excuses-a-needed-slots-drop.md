# B2592: after a rollback, the drill's judge could miss the drop of a needed slot from a host that once lied

Status: fixed.

## How it showed
A model that read the fix of [B2463](b2463-the-judge-blamed-a-replaced-liars-upload.md) made up records. In each, a store replaced a liar, the replacement lost its slot along with the catalog, and the liar's copy was then destroyed.
These broke `kept` and `trash` before 46fe7af0, and nothing after it:
- A report gives the liar the seat, but is of another file of the group.
- The report that does so comes a second after the drop.
- The host had stopped lying before the acknowledgement, and the drop leaves the file with under k slots.

No seed is known to have such a fault.

## Cause
`liarPassedOver` takes the lack of a report on that very file to mean that the liar has no seat. But the drill follows only one file of each group. Nor does the excuse ever end.

## Fix
That change is undone, so B2463's false alarm is back.

## Tests
`TestARollbackDoesNotExcuseTheDropOfANeededSlot` in `drill/verdict`.
