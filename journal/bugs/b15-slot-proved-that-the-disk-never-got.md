# B15: after a failed sync and a restart, a host proved a slot that its disk never got

Status: fixed.

## How it showed
A new host's device failed writes for a moment, during a rebuild, and its owner restarted it. It then proved the slot, the old holder left,
and after a clean reboot the slot was gone. Apart from that, a shelf whose rebuild had been given up went to the trash, and a power cut took its slot from there.

## Cause
After a failed sync Linux keeps the lost pages in its cache, calls them clean, and reports the failure only once. The host remembered it in memory alone,
so the next process read the slot from the cache and synced with success. The move to the trash synced the folder, and not the file.

## Fix
- A host records a failed sync in an empty file, and proves nothing new on that shelf until it has copied it (`shelf/sync.go`).
- That record needs the same failing disk, and a host that lives long enough. So at its start a host also has the system forget what it has cached of its other files.
  It reads every slot of a shelf that was being written before its first proof, and that read now comes from the disk.
- A shelf is synced before it goes to the trash.

## Cost
A cold cache after each start, and one sync for each drop. After a failure that was not recorded, ext4 gives errors for the lost pages, so that shelf must go to another host.
Only Linux is asked to forget: macOS and Windows rely on the record, and were not tested with a failing device.

## Tests
`shelf`: `TestARestartDoesNotForgetAFailedSync`, `TestAFailedSyncThatWasNotRecordedLeavesNoSlotToProve`, `TestARebuiltSlotInTheTrashOutlastsAPowerCut`.

## Attacked
A second model undid the record, the emptying of the cache and the sync before the trash, and a test fails for each. The first case, with a failing device, no longer shows; no new one was tried.
