# B12: `purge` freed a slot of an acknowledged file, and unlisted files were never repaired

Status: partly fixed.

## How it showed
A file was acknowledged, the keeper was restored or lost its disk, and three of the file's four hosts were off. `purge --yes` freed the fourth slot, and
`host leave` then called that host's folder safe to delete. When one host came back, the file had one slot where it would have had the two that it needed.

## Cause
`purge` needed only that the keepers were `sure`, which they are with a tenth of the seats unheard. It did not look at the group of a shelf that had its seat.
And a file whose hosts came back after that wait was listed as *partial*, so that no seat moved for it.

## Fix
- `purge` needs the admin's word ([B20](b20-not-found-after-a-lost-catalog.md)), which is the admin's way to say that unheard hosts are gone for good.
- It takes nothing from a shelf with a seat unless the group is whole, and never an unlisted file with no listed copy, if k hosts keep it or it is from lost history.
  Those are the files that `status` warns of.
- What it takes from a shelf with a seat is first copied to the trash, in a file of its own, and `untrash` writes it back at its place if that is still free.
- `host leave` is safe only once the host has no shelf, so it follows from that. It no longer guesses that the slots are of abandoned stores.
- A file from lost history is repaired in full if its hosts come before the admin's word, or if its group has no listed file, as when all of them were away.

## What is left
- **A file whose offset another file has is served, and not repaired.** Lists only grow, and no shelf can hold both. The fix is for a keeper to store the file
  anew from its k slots, which needs the client's store path in the keeper. We did not have time to build that. To evict the other file instead
  [failed](b49-old-labels-in-a-recovery.md#what-was-tried), and that one may have been acknowledged too.
- **A file whose hosts come after the word, to a group that lists other files, is still partial.** Its holders fill their holes, and a lying one is not replaced for that alone.
  Shelves keep no tickets, so it cannot be told from junk that k hosts with old labels have added. To repair that in full would let them have the group's honest holders
  replaced at any time, by withholding it.

## Cost
`purge` refuses more, so a host that is leaving may wait longer. Junk that k hosts keep cannot be purged until one is revoked.
Nor can a store that was abandoned in lost history, unless the file is stored again. A host with such a slot on a stray shelf is never told that its folder is safe to delete.
Purged slots keep their room for a day to a week, and a purge fails if the disk has no room for their copy. A host's folder has a new kind of file, `.purged`.
k hosts with labels from a lost catalog can have junk repaired in full in an empty group, once for each such group, even after the word.

## Tests
`TestAPurgeThatHasBecomeUnsafeIsNotPassedOn` in `keeper/trash`, and `TestAFileOfLostHistoryIsRepairedInFullUntilTheAdminGivesTheWord` in `keeper/recovery`.
For late hosts, `TestAFileWhoseWholeGroupComesAfterTheWordIsRepairedInFull` in `keeper/recovery`. For the trash, `TestAPurgeOfAShelfThatHasItsSeatCanBeUndone` in `host`, and `host/shelf/purged_test.go`.
For the last stray, `TestTheWordThatIsGivenWhileAFilesHostsAreAwayLetsNoSlotOfItBePurged` in `keeper`.
Expected failures: `TestAFileThatALeagueKeptOutOfItsListIsRepaired` in `keeper`,
and `TestAFileThatComesAfterTheWordToAGroupWithOthersIsRepairedInFull` in `keeper/recovery`.

## Attacked
A second reader ran both first cases on real processes, with `end-wait` before the purge. The shelf that had its seat was spared. The stray was not, and the file
was lost once its host had left, which is now mended.
A third reader found that `untrash` failed on a host at its limit, and after a day destroyed one purged slot to make room for another. It now reserves no room
(`TestAHostAtItsLimitBringsBackEveryPurgedSlot`).
The last stray was spared in six more orders of events, with a late host, a restart or a second loss. A host that shows more unlisted slots than the catalog has room for was not tried;
the rule covers only those that are recorded.

## Known issue
After a lost or restored catalog, an acknowledged file whose place another file has taken can be read, but is not repaired. `status` names it: store it again. Do the same for a file whose hosts came back after `end-wait`, if `status` keeps warning of a lost slot.
