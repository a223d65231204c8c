# Checking parts, names, reads without keepers and the lane code together

## The problem
These four were built side by side, and had never met faults and load together on real processes. A model that wrote none of them listed their promises and read their code.
It then recorded what clients sent and got while nodes failed, and checked that record. The scripts used only the commands and the gateway, and are not in the repository.

## What was run
All runs were on four cores of a busy machine, so no time here is a measure of speed.

**Load and faults.** `dev --hosts 36 --keepers 3 --deadline 2m --code lanes --part-size 1MiB --shelf-size 8MiB`, with two writers and two readers of files, and three writers and two readers of one name.
Sizes lay within 512 bytes of the edges of cells, packed files, stripes and parts. Three in ten of the name's writers were set to be killed at a random moment, some were paused, and half used `--remove`.
1. Twelve hosts were killed, paused, damaged, or given old or empty disks. One, two or all keepers were killed, and single ones paused or given old or empty disks. The code changed among `lanes`, `msr` and `rs`.
2. All keepers and 16 hosts were killed, and a reader with only the public invitation restored everything.
3. The keepers came back with empty disks under load, the name was resumed, and faults went on. Then every version that had been listed was listed again, and everything was restored.

| run | at | acknowledged files, and writes to the name | listings checked | files compared at the end | broken promises |
|---|---|---|---|---|---|
| 1 | 302187a7 | 189 and 292 | 472 | 5,799 | two versions changed |
| 2 | 1638858a with the fixes for B945, B947 and B948 | 258 and 407 | 691 | 9,295 | none |
| 3 | e55b7434 with those, and B946's marking | 159 and 243 | 345 | 5,019 | none |

**Large files,** once, at 302187a7: 30 hosts, the lane code, parts of 64 MiB, and eight files of up to 256 MiB and a stripe and a byte, most of them at the edges of tiles and parts.

## What held
| promise | what was seen |
|---|---|
| the content ID is the BLAKE3 of the whole | held against `b3sum`, from files, pipes and the gateway, and for a file that was changed after a killed `put`. **Broken** for one that changed unseen during it: [B948](bugs/b948-a-file-that-changed-between-its-parts.md), fixed up to 4 GiB |
| no wrong byte, and no `not_found` for what was acknowledged | held in every fetch, range and restore |
| a repeated `put` sends only the rest | one that was killed in the third of five parts then moved 2.05 times the file's bytes, where a whole store moves 3.9 |
| a file under an earlier code is not sent again | 0.02 times its bytes moved |
| `get -o` goes on, and trusts no partial file | 0.62 times the bytes after a kill halfway. The file was right after the partial one was damaged, cut, padded to full size, or made too long |
| n − k hosts may fail, even with no keeper | held with 16 dead; with 8 dead and 8 damaged; and with 14 dead and 2 paused. An old invitation also read a file stored after a change to 4 of 20 |
| repair under the lane code | after 3 hosts died, 3 lost their disks and 2 were damaged, `inspect` showed every slot whole of the 13 entries that were counted |
| a name keeps every acknowledged or removed path; a number has one winner; no reader goes back | held |
| after a lost catalog a name is unavailable until it is resumed | held, and each resume went on from the highest version |
| `NAME@N` never changes | held once it was acknowledged. **Broken** before that: [B945](bugs/b945-a-number-above-the-head-was-read.md), fixed, and [B946](bugs/b946-a-version-read-with-no-keeper-can-change.md), open |

Reading also found [B947](bugs/b947-ls-hid-why-the-highest-version-failed.md). Within a minute of the last faults of runs 1 and 3, `verify` failed some files, the worst with 23 of 24 slots proved, while `status` counted none lost.
Damage or an old disk that no audit had reached yet would explain that, but it was not traced.

## A wrong guess
We expected an uncommitted version to be read only if the committed one's hosts were away. No host has to fail: it is enough to read it before the committed one exists.
Runs 2 and 3 did not meet B946, but only by chance.

## Not covered
Partitions, slow links, lost unsynced writes, hostile nodes, conditional writes, S3, parts of the real size, and files of over 4 GiB. A fetch falls back on the hosts, so a good read here does not show that a keeper knew the file.
