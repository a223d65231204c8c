# B780: a passing read error in `purge` or `untrash` destroys a sound slot

Status: fixed.

## How it showed
Found on real processes by a model that tested the fix to [B712](b712-untrash-deleted-a-damaged-copy.md). A host kept a whole unlisted slot, of 1.5 or 15 MiB. One sector gave `EIO` during `untrash`, or during the `purge` before it, and read well afterwards.
In four runs of four the slot came back damaged, the trash was empty, and a second `untrash` changed nothing (P31). Without the error it came back whole.
After `EIO` from a write, the host did not try again and logged nothing. The slot was still in the trash, or half moved, and a second `untrash` brought it back.

## Cause
`copyReadable` in `shelf/purged.go` takes an error of the disk for lost bytes, and writes zeros for the 64 KiB around it. The source is then freed.
`unpurge` takes any such error, even of a write, for a damaged file, so the host counts the order as obeyed.

## Fix
A copy fails at an error of the disk, so its source stays. `untrash` keeps the file, and a second one brings the slot back.
A purge keeps the slot and tells the admin why. It reads a large slot through before it moves any of it, so that a bad sector leaves none half moved.

## Cost
A slot with lasting bad sectors cannot be purged, nor can the shelf's slots after it in that order. One whose copy has them stays in the trash for its week. A purge reads a large slot twice.
A host still logs nothing when an error of the disk stops `untrash`, and counts the order as obeyed: to retry it would bring back all later trash for as long as the error lasts. Run `untrash` again once the disk is mended.

## Tests
`TestAPassingReadErrorDestroysNoPurgedSlot` in `host/shelf`, which failed without the fix. On real processes the slot was whole after an error in `untrash` (15 MiB) and in `purge` (1.5 MiB), in one run of each.

## Attacked
A model ran 53 rounds of `purge` and `untrash` on real processes, with slots of 1.5 and 15 MiB. From 1% to 10% of the host's reads failed, in some rounds its writes too, and it was often killed before the last `untrash`. The slot was whole after every round.
It also came back after an error in mid-move that was followed by one in the head of its file, or by a start of the previous release.
