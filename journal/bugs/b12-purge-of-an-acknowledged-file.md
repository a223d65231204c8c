# B12: `purge` freed a slot of an acknowledged file, and unlisted files were never repaired

Status: fixed.

## How it showed
Found by models that read the code at f0f747d.
A file was acknowledged, the keeper was restored or lost its disk, and three of the file's four hosts were off. `purge --yes` freed the fourth slot, and
`host leave` then called that host's folder safe to delete. When one host came back, the file had one slot where it would have had the two that it needed.

## Cause
`purge` needed only that the keepers were `sure`, which they are with a tenth of the seats unheard. It did not look at the group of a shelf that had its seat.
And a file whose hosts came back after that wait was listed as *partial*, so that no seat moved for it. One whose offset another file had
([B49](b49-old-labels-in-a-recovery.md)) could not be listed at all.

## Fix
- `purge` needs the admin's word ([B20](b20-not-found-after-a-lost-catalog.md)), which is the admin's way to say that unheard hosts are gone for good.
- It takes nothing from a shelf with a seat unless the group is whole, and never an unlisted file with no whole copy, if k hosts keep it, it is from lost history,
  or the catalog had no room to record it.
- What it takes from a shelf with a seat is first copied to the trash, in a file of its own, and `untrash` writes it back at its place if that is still free.
- `host leave` is safe only once the host has no shelf, so it follows from that. It no longer guesses that the slots are of abandoned stores.
- A file from lost history that k shelves prove is repaired in full. Its own group does that if the file fits there, and either its hosts come before the admin's word or the group
  is empty. Otherwise it is *rescued* (`recovery/rescue.go`): it is listed in a new group whose seats are all vacant, and ordinary repairs fill them from the old shelves.
  No byte passes through the keeper, no file leaves a list, and no holder in the old group loses its seat.
- Shelves keep no tickets, so such a file cannot be told from junk that k hosts with old labels keep. So a rescue takes the files of one shelf, and each shelf has one rescue.
  Junk uses up only those of the hosts that keep it.
- A lost file's rebuild reads from unlisted copies too.

## Cost
`purge` refuses more, so a host that is leaving may wait longer. Junk that k hosts keep cannot be purged until one is revoked.
Nor can a store that was abandoned in lost history, unless the file is stored again. A host with such a slot on a stray shelf is never told that its folder is safe to delete.
Purged slots keep their room for a day to a week, and a purge fails if the disk has no room for their copy. A host's folder has a new kind of file, `.purged`.
k hosts with labels from a lost catalog can have junk repaired in full in an empty group, once for each such group, even after the word.
They can also have one shelf's worth rescued for each of their old shelves. If they withhold it, `status` counts it as lost.
A rescued file takes a second copy's room until the old slots are purged, and no store counts on its new group. Until k of the new seats are held, `status` counts it as lost, and `stat`
says `unavailable`. A group's record has two new keys.

## Tests
`TestAPurgeThatHasBecomeUnsafeIsNotPassedOn` in `keeper/trash`, and `TestAFileOfLostHistoryIsRepairedInFullUntilTheAdminGivesTheWord` in `keeper/recovery`.
For late hosts, `TestAFileWhoseWholeGroupComesAfterTheWordIsRepairedInFull` in `keeper/recovery`. For the trash, `TestAPurgeOfAShelfThatHasItsSeatCanBeUndone` in `host`, and `host/shelf/purged_test.go`.
For the last stray, `TestTheWordThatIsGivenWhileAFilesHostsAreAwayLetsNoSlotOfItBePurged` in `keeper/tests/recovery`.
For rescues, `keeper/tests/recovery/rescue_test.go`, `TestAFileThatALeagueKeptOutOfItsListIsRepaired` in `keeper/tests/recovery`, and the last three of `keeper/recovery/unlisted_test.go`.

## Attacked
A second model ran both first cases on real processes, with `end-wait` before the purge. The shelf that had its seat was spared. The stray was not, and the file
was lost once its host had left, which is now mended.
A third model found that `untrash` failed on a host at its limit, and after a day destroyed one purged slot to make room for another. It now reserves no room
(`TestAHostAtItsLimitBringsBackEveryPurgedSlot`).
The last stray was spared in six more orders of events, with a late host, a restart or a second loss.
A model that tested recovery, and wrote none of this, reran both first cases on real processes. As written they stop at `purge`, which now wants the word. With `end-wait` first, nothing was purged, `host leave`
refused, and the file was whole once one host was back. The tests failed with the rescue, the demand for a whole copy, or the sparing of unrecorded slots taken out.
`purge` did take the last slot of a file that had been struck out: [B251](b251-struck-file-never-listed-again.md).
