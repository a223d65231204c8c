# B50: a host overran `--space` on a file system without holes

Status: fixed.

## How it showed
On a file system without sparse files, such as FAT, a host with a `--space` of 16 MiB took 68 MiB.

## Cause
A host reserves room for the bytes that it writes. A shelf's first slot lies 2 MiB into its file, and later ones may lie past gaps. Without holes each write fills the gap before it too.

## Fix
A host with a `--space` tests its disk for holes when it starts, or before its next shelf if the disk could not say. Without them it offers no room and takes no
new shelf or slot. It still serves, proves, seals and repairs what it has. Its log and `host status` say why.

## Cost
Such a host is of no further use until its folder is moved, or its limit is taken off. Each start writes and removes one small file.

## Tests
`shelf`: `TestADiskWithoutHolesTakesNothingNewUnderALimit`.

## Attacked
A second model undid the fix, and its test fails. No real file system without holes was tried.
