# The format of a slot

- **Problem.** One format must let a reader check each stripe against the content ID, a keeper check a proof from 81 bytes, and a host make
  a proof in few disk reads.
- **Options.** Fix the size of blocks or of stripes. Store every level of a slot's Merkle tree, only its leaves, or some levels.
- **Choice.** Stripes of 256 KiB, and every fifth level of the tree, in pages of 32 nodes.
- **Figure.** The tree adds 0.2% to a slot. A proof is 1,920 to 3,296 bytes, and one core checks 206,000 to 379,000 a second.

## The problem
The format must last, and three parties need different things of it. A reader must check each piece against the content ID before passing
it on, whatever k is. A keeper knows only 81 bytes of a file, and must check 1.2 million proofs a second across about 32
keepers. A host must cut a 1 KiB proof out of a slot of 8 KiB or 512 MiB in few reads, with no index in memory.
[docs/format.md](../docs/format.md) is the result. The options below were weighed by arithmetic; only the chosen ones were built.

## Stripes
| option | |
|---|---|
| fix the block at 32 KiB, so that a stripe is k × 32 KiB | Blocks line up with a slot's 16 KiB leaves. But unless k is a power of two a stripe is no subtree of the file, and a reader needs parts of two stripes to check one piece |
| fix the stripe at 256 KiB, and round blocks up to whole leaves | 25% padding at k = 10 |
| **fix the stripe at 256 KiB, and round symbols up to 64 bytes** | Every stripe is checked alone. Padding is 0.1% at k = 10. A block may share a leaf with the next, so one rotten byte can spoil two proved blocks |

## The host's tree
| option | reads for a proof from 512 MiB | size |
|---|---|---|
| every node above 16 KiB leaves, depth first (Bao's outboard) | a leaf, and 15 scattered pairs of nodes | 0.4% |
| the leaves' nodes alone | a leaf, and 1 MiB | 0.2% |
| **every fifth level, in pages of 32 nodes** | a leaf, and 3 pages of 1 KiB | 0.2% |

The pages turned out useful twice more. A writer holds one of them for each level, so it streams in 3 KiB. And sending each page ahead of
the leaves under it is all that a read with proofs needs; a bad page or leaf spoils only what is under it, so a rebuild can use
the rest of a damaged slot.

## What a proof holds
A path from the slot's root through a tree of the n slot roots would take 160 bytes. We send all n roots, 768 bytes, so
that every challenge shows that the host still has what a reader or rebuilder will need from it. The file's own tree is up
to 512 KiB, too much for that, and is sampled like the body. A test changes each byte of a slot's header, head and tree in
turn, and a sample of its body, and requires both the scrub and some challenge to notice.

A host checks its own proof before it sends it. That is a quarter of the cost of proving, and it turns rot on an honest
host into an admitted loss rather than a wrong answer.

## Measured
One core of a shared Xeon VM with AVX-512, data in memory, 8-of-24, single runs of `go test ./internal/format/slot -bench .`.

| file | proof | checks a second | open and prove | host: hash and lay out |
|---|---|---|---|---|
| 64 KiB | 1,920 B | 379,000 | 10 µs, in one read | 1.3 GB/s |
| 256 KiB | 1,984 B | 350,000 | 13 µs | 2.7 GB/s |
| 32 MiB | 3,296 B | 206,000 | 23 µs | 3.5 GB/s |

A check allocates nothing. BLAKE3 alone runs at 5.5 GB/s. A client hashes four times the file's bytes, and encoded at
0.8 GB/s in all.

## A wrong guess
We took the Reed-Solomon library's default path for its fastest. With one goroutine and more than ten inputs or outputs it
does without GFNI instructions. Cutting the 16 parity rows into two tiles took a stripe from about 85 µs to 27, after the
figure above was taken.
