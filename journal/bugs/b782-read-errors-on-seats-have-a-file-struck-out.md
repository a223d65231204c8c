# B782: `purge --absent` strikes out a file whose holders have passing read errors

Status: fixed.

## How it showed
Found on real processes by a model that tested the fix to [B710](b710-unreadable-slots-in-the-trash.md). Under a code of 2 of 4, three or four holders got `EIO` for a while, and every slot was intact. `purge --absent` showed the file, and `--yes` struck it out, in every run in which the errors hit its slots.
With errors on all of each holder's shelf, the file was then `not_found` and `status` had no warning, in two runs of two (P16). Without the command it was `unavailable`, as it was after the command if the errors spared one host or the heads.
It was whole again within 40 s of the errors' end, at a deadline of 30 s. Meanwhile neither `purge` nor `host leave` gave up a slot. Holders that had no permission to open their shelves counted as silent, and saved the file.

## Cause
A host answers a challenge for a slot that it cannot read as it does for one that it lacks. `absentAmong` in `keeper/trash` tells the two apart only for shelves in the trash.

## Fix
The challenges of `purge --absent` are strict (`Challenge.Strict`). A host then admits a loss only if it reads, with no error of the disk, that the slot is missing or damaged (`Shelf.Lacks`). Otherwise it fails the call, and counts as a host that does not answer.

## Cost
A file on lasting bad sectors stays listed until those hosts are revoked or delete their shelves, and such a host counts as silent for the group's other lost files too. The command names those hosts.
A challenge has a new field. A host of an earlier version ignores it, so the bug remains for the slots on such hosts.

## Tests
`TestAFileThatDiskErrorsHideOnItsSeatsIsNotStruckOut` in `keeper/tests/trash`, which failed without the fix. On real processes the file stayed listed and `unavailable`, with errors on all of four shelves and in the slots of three.

## Attacked
A model tried it on real processes. A file stayed listed when errors hit its slots on three hosts, in a group with a readable file and spare hosts, and the command named those three. A file whose slots had been overwritten on three hosts was still struck out.
With hosts of the previous release the bug showed, as the cost says, and the file was listed again once the errors had passed.
