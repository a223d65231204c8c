# B441: a damaged slot on a nearly full host is not repaired without a spare host

Status: fixed.

## How it showed
Shown on real processes by a model that tested B371's fix, from its author's lead. A swarm had exactly n hosts. One had `--space 28MiB` and a slot of 20 MiB, whose first page was overwritten.
Every rebuild failed with `no room left`, and the slot was still lost after two and a half deadlines (P4), in two runs of two. With `--space 100MiB`, or with a fifth host, it healed within a deadline.

## Cause
A damaged slot was made again in a file of its own, and checked, before any of it went on the shelf (`Shelf.replace`). The host reserved twice the slot's size for that, as the damage may be a hole.

## Fix
No page is written until the whole slot has been checked, and none waits on the disk for that (`shelf/replace.go`). The host fetches the slot once, and keeps in memory a sum of each block and up to 1 MiB of the pages that differ.
If there are more, it fetches the slot again, and checks each block against its sum before it uses it.

Pages are written in place, in batches of 16 KiB to 1 MiB as room allows. A power cut may leave anything in a page that was being written, and a wrong page can hold good cells.
So each batch is first synced in a small file, from which the next start writes it again (`shelf/overwrite.go`).

## What was tried
The first fix kept only the pages that differ in the `.repair` file. That mended up to 4 MiB of damage on a full host, and no more. It caused [B590](b590-a-repair-in-place-counts-its-pages-twice.md) and [B641](b641-trash-gives-way-to-a-repair-that-cannot-fit.md).

## Cost
Over 1 MiB of damage in one slot is fetched twice, and each batch takes four syncs. A part of a slot that has become a hole still needs its own room back. The `.repair` file has a new format, and one of an earlier release is still finished.

## Tests
`TestAFullHostMendsSlotsThatAreWrongThroughout` in `host/rebuild`, under each code, and `patch_test.go` in `host/shelf`, which cuts the power at every write and has a helper lie only in the second fetch.
