# A witness writes its marks in place

- **Problem.** For each store, every witness replaced its state file: a new file, two syncs and a rename. That was 22% of the samples of small stores, and 40% of lone ones.
- **Options.** Marks ahead of the writes; a log of marks; two copies, written in turn.
- **Choice.** Two copies, in a file of their own (`host/markfile.go`). A store calls a quorum and two more, and the rest only if those are slow.

Marks ahead would hide a rollback within their range. A log must be cut from time to time, which is the same problem again.

## The rules
- An update names the checksum of the state file that it follows, and counts beside no other. So a host that has lost that file is still seen to have forgotten, and a folder of an earlier release needs no migration.
- It has the mark, and the pages of charges that differ from the state file's. If anything else has changed, or it is over 64 KiB, or a write fails, the state file is replaced as before.
- A process's first mark also replaces the state file, even with the same bytes. The last process may have died between its rename and its sync, and a power cut would then take the update's base away.
- The keeper signs a mark once for all witnesses, and each checks it once.

## Figures
`drill files --keepers 3 --small 1500 --lone 100`, files of 256 KiB, on four cores, in single runs. Both have [the window of tickets](stores-give-way-to-processors.md). The two changes were not timed apart.

| | small stores a second | their CPU-s/GB | a lone store, ms | its CPU-s/GB |
|---|---|---|---|---|
| before | 140 | 89 | 52 | 608 |
| after | 185 | 70 | 27 | 311 |

## What it costs
- A copy that rots looks like one that was torn, so that witness goes back by one mark without knowing, as if its disk had been put back. The two quorums overlap in eight of 47.
- A mark is at first on 26 witnesses, not 47. The others get it within a beat, with the charges.
