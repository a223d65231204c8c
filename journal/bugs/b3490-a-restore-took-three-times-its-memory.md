# B3490: on a fast link a restore took up to three times its promised memory

Status: fixed.

## How it showed
`drill links --cases get-small --operator-link 1gbit` peaked at 410 to 960 MiB, and a large file on 10 Gbit/s at 560, where P122 allows 291. With GFNI instructions and five cores the first took 284.

## Cause
- Without GFNI, each encoder of the erasure library has a `sync.Pool`, which keeps it alive through two collections. A fetch made dozens for each batch. That garbage counted as live, raised the heap's limit, and so made more.
- Each request held a chunk of 64 KiB, and a thousand were under way.
- The list's window counted files, and 128 of them could have 1 MiB each.

## Fix
A matrix gets the library's encoders only at its 17th use. Decoding from far hosts then runs at 550 MB/s a core, where it ran at 650, or at 1,300 with GFNI (`BenchmarkFetch`).
Short requests have their own memory. A list's fetches share 80 MiB, oldest first, and `get` and `put` allow 48 MiB of garbage. Small files then peaked at 192 to 195 MiB.

## Tests
`TestAKernelGetsTilesOnlyOnceItIsMuchUsedAndGivesTheSameWithThem` in `internal/format/erasure`, and `TestARestoreOfSmallFilesWidensAsFarAsItsLinkAndItsMemoryBear` in `internal/app/bulk`.
