# B792: a power cut at the end of `untrash` could destroy a large purged slot

Status: fixed.

## How it showed
Only in a test. The fix to [B780](b780-a-passing-read-error-destroys-a-purged-slot.md) added reads to a purge, so `TestSlotsThatMoveInPiecesComeBackWhereverTheMoveIsCutShort` drew other outcomes for its power cuts, and failed.
With twelve draws for each call, the code before that fix failed too, at the same sync.

## Cause
A large slot's first page comes back last. It has the header and more, and a power cut may tear it. `settle` took a sound header for a finished move, and deleted the file that had the whole page.

## Fix
`settle` checks the slot first. If it is damaged, and whole with the file's first page, that page is written again and synced (`mendFirstPage`).

## Cost
One read of the slot, after a move that was cut short at its very start or end.

## Tests
`TestAFirstPageThatIsTornInUntrashIsWrittenAgain` in `host/shelf`, which failed without the fix, and the test above, unchanged.

## Attacked
A model read the fix, and cut moves short on real processes with disk errors and kills, as [B780](b780-a-passing-read-error-destroys-a-purged-slot.md) records. No slot was harmed. A torn page was not tried there.
