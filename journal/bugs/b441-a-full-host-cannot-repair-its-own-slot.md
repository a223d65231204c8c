# B441: a damaged slot on a nearly full host is not repaired without a spare host

Status: partly fixed. Effect: repair.

## How it showed
Shown on real processes by a model that tested B371's fix, from its author's lead. A swarm had exactly n hosts. One had `--space 28MiB` and a slot of 20 MiB, whose first page was overwritten.
Every rebuild failed with `no room left`, and the slot was still lost after two and a half deadlines (P4), in two runs of two. With `--space 100MiB`, or with a fifth host, it healed within a deadline.

## Cause
A damaged slot was made again in a file of its own, and checked, before any of it went on the shelf (`Shelf.replace`). The host reserved twice the slot's size for that, as the damage may be a hole.

## Fix
The `.repair` file has only the pages that differ from the shelf's, and a map of the others (`shelf/patch.go`). Room is reserved as such pages turn up: one page for each, or two if the shelf may have a hole there.
The 4 MiB that a host keeps back for upkeep then cover 2 to 4 MiB of damage in a slot of any size. Wrong bytes from a helper still reach no shelf, and are not taken for a lack of room.

## What is left
A host still needs room for the pages that are wrong. A slot's bytes can be checked only once all of them have come, and until then nothing tells a wrong page on the shelf from a wrong one from a helper.
To write a page before that check would let a lying helper destroy good cells, which may be the last. So the pages must wait somewhere, and `--space` leaves no other place for them.

*Left to try:* write as many checked pages as there is room for, and fetch the slot again for the next. That multiplies the bytes to fetch, and a start after a crash could no longer check the file against the slot's root.

## Cost
The file's format has changed. A file of the previous release is still finished. That release discards a new one, and the slot is then repaired again. A repair reads the slot once more.
A host that has too little room finds that out only after it has fetched the slot.

## Tests
`TestAFullHostRepairsItsDamagedSlotWithNoHostToSpare` in `internal/keeper`, and `patch_test.go` in `host/shelf`.
On real processes, the case that showed the bug healed within a second of being found, and the previous release still had the slot lost after a deadline.
Expected failure: `TestANearlyFullHostRepairsASlotThatIsWrongThroughout`.
A second model checked the test that no longer waits to see the loss. With the fix undone, both its check of `status` and its `verify` fail.

## Attacked
By a model that wrote none of the fix, on real processes. A host was killed in 186 repairs of junk, zeros, a lost header or a file cut short, most of them while it wrote to the shelf.
In about half, it ran the previous release before the kill or after it. No good page was lost, and every slot healed.
On a nearly full disk the fix needed more room than the previous release: [B590](b590-a-repair-in-place-counts-its-pages-twice.md), now fixed.

A repair that will not fit now takes its room in steps, so old trash that is not needed gives way to it in vain: [B641](b641-trash-gives-way-to-a-repair-that-cannot-fit.md). Lying helpers and unreadable pages were not tried on real processes.

## Known issue
To repair a damaged slot in place, a host needs free room for the damaged part, or twice that if the part is missing. A full host has 4 MiB for it, or an eighth of its `--space` if that is less.
If that is too little, and no host outside the group can take the shelf, the slot stays lost. `holdfast status` warns of it, with `no room left`. Run more than n hosts, or raise that host's `--space`.
