# B782: `purge --absent` strikes out a file whose holders have passing read errors

Status: open.

## How it showed
Found on real processes by a tester of the fix to [B710](b710-unreadable-slots-in-the-trash.md). Under a code of 2 of 4, three or four holders got `EIO` for a while, and every slot was intact. `purge --absent` showed the file, and `--yes` struck it out, in every run in which the errors hit its slots.
With errors on all of each holder's shelf, the file was then `not_found` and `status` had no warning, in two runs of two (P16). Without the command it was `unavailable`, as it was after the command if the errors spared one host or the heads.
It was whole again within 40 s of the errors' end, at a deadline of 30 s. Meanwhile neither `purge` nor `host leave` gave up a slot. Holders that had no permission to open their shelves counted as silent, and saved the file.

## Cause
A host answers a challenge for a slot that it cannot read as it does for one that it lacks. `absentAmong` in `keeper/trash` tells the two apart only for shelves in the trash.

## Fix
None was written, for lack of time to test one.

*Left to try:* read strictly from each holder that fails the challenge, as from the trash. A file on lasting bad sectors would then stay listed until those hosts are revoked or delete their shelves.

## Cost
None.

## Tests
Expected failure: `TestAFileThatDiskErrorsHideOnItsSeatsIsNotStruckOut` in `keeper`.

## Attacked
There is no fix to attack.

## Known issue
`purge --absent` takes a slot that its holder's disk cannot read for one that is gone. If more than n−k holders have such errors, it strikes the file out, and that may be `not_found` until the errors pass.
It is then listed again. Have failing disks mended before you run that command, and ask the operators about the content IDs that it shows.
