# Shorter proofs, and no weaker

## The problem
At the target, proofs took 3,057 bytes and 2.15 seeks a slot. That is 30 Gbit/s into the keepers, and 64 seeks a second on each volunteer's disk. Parts add 9% more slots, and the lane code makes each 28% longer.

## What each change gained
The figures come from `TestWhatAProofCostsAtTheTarget`, at first under the old code so that they compare with 0f04413.

| change | bytes | seeks |
|---|---|---|
| 0f04413 | 3,057 | 2.15 |
| read a slot's head, outboards and cells in the order of the disk; files in parts | | 1.59 |
| the tree's cell goes only with the other slots' roots, the two roots are not sent, and cells share their nodes; files in parts | 2,717 | |
| all of that, under the lane code | 2,777 | 1.64 |
| the same, counted on a real connection: framing takes 32 bytes, where we had added 40 | 2,769 | |
| the eighth challenge, which covers the heads, is abridged too | 2,751 | |
| the packing list is proved by a keyed hash | **2,736** | **1.64** |

The bar was 2,750. Under `--code msr` it is now 2,683. By arithmetic, the tree's cell was worth about 200 bytes, the roots 56, and shared nodes 56 or more.
Of the 2,736, the proofs are 2,720. The request, HTTP, CBOR, TLS and the list's digest are the other 16.

Every cell of the body that was asked for still is. An honest host makes and checks the whole proof before it abridges it, so it finds rot as often as before.
A liar's spoiled tree is now sampled in one challenge of eight, as its other slots' roots always were, and each head lies on all n hosts.

The list's proof is stronger than it was. A keeper has the list, so it needs no cell of it, and a hash covers every row. The seed must be the hash's key.
As a prefix it would change only the first cell's node, and a liar could keep the other nodes in place of their cells.

## What lost
| option | gain | why not |
|---|---|---|
| send one cell of the two, or only a cell's tail | to a third of the bytes | a liar could hide a contiguous half, or the start of every cell |
| sample the packing list only in the eighth challenge | 15 bytes | weaker, and the digest gains as much |
| stored answers: a keeper reads slots of up to 650 KB once, and works out 256 periods' seeds and digests | about half of the bytes, by arithmetic | such a slot averages 90 KB, all of which the keeper must hash for each period: 20 µs, or as much again as a proof cost in all. Hosts would read it all too. A restart loses 750 MB of secrets, and reading for new ones takes a dozen periods' traffic or more |
| stored answers for the other slots' roots alone | 90 bytes, by arithmetic | the same kind of state, for 3% |

Two cells are 2,048 of the bytes, so **the aim of half is missed,** and cannot be met while both are sent.

## The processor
The bar was 1.2 times as many proofs in a CPU-second as 0f04413. Shorter proofs alone gave 0.99, and this profile of `drill scale proofs`:

| of the keeper's processor | |
|---|---|
| checking proofs, of which hashing is two thirds | 30% |
| system calls | 20% |
| scheduling, and growing goroutines' stacks | 13% |
| allocating and collecting | 8% |
| pings and inventories | 8% |
| decrypting | 5% |

We took that for flat, and stopped. But the first row was far from what the hardware allows.

**The roofline.** The drill's proof has two cells of 16 blocks, about 14 pairs and one draw: 47 compressions. Each waits for the one before, so alone it takes about 70 ns.
Eight that share an AVX2 vector take under 20 ns each, which makes 0.9 µs a proof. Decrypting 2.6 KB takes 0.5 µs, and its share of a challenge's
system calls 1 µs. So the floor is about 2.4 µs, or 400,000 proofs a CPU-second. The rest is paid for each challenge or each second, and not for each proof.

| option | outcome |
|---|---|
| the libraries' vector code | it takes only neighbouring cells of one tree, since a cell's number goes into its hash, and it returns only their common node |
| draw neighbouring cells for neighbouring slots, to suit it | the draws would not be independent, so a liar could delete in step with them |
| Go's `simd` package | it needs `GOEXPERIMENT`, which `go install` and users of the Go client would not set |
| **eight unrelated cells or pairs in a vector,** by 150 lines of our own assembly | 0.7, 1.2 and 1.6 µs a proof for bodies of 8 KiB, 128 KiB and 4 MiB. One at a time takes 3.4, 5.1 and 6.8 (`BenchmarkBatch`, with and without `GODEBUG=cpu.avx2=off`) |
| the same with AVX-512, or NEON | not built. The vector code is now 6% of the profile, so AVX-512 could save 3%. Other processors hash one at a time, as before |
| drawing cells in a vector too | not built: draws were 2% |
| give each of the keeper's goroutines 16 KiB of stack as it starts (c7ae5ef5) | growing stacks fell from 9.5% of a profile on one core to 3.4%. But timed runs gained nothing, so it was taken out |

A slip in our assembly could not ban an honest host. It sees only abridged proofs, and one that fails is asked for again in full, and checked by the library.

Three alternating runs of `drill scale proofs`, on an EPYC with AVX2 and no AVX-512. The rows ran side by side, on cores of their own, and each keeper was sent about 17,700 proofs a second.

| thousands of proofs a CPU-second | 0f04413 | 23617fe0 | ratio of medians |
|---|---|---|---|
| 16 cores, with the larger stacks | 47.7, 50.6, 49.4 | 51.1, 51.4, 54.8 | 1.04 |
| 8 cores, with them | 50.2, 58.5, 54.4 | 59.1, 62.2, 64.6 | 1.14 |
| 8 cores, without them | 50.2, 56.6, 52.9 | 59.5, 62.4, 64.6 | 1.18 |

That missed the bar. We had guessed 1.4 from profiles on one core. On eight a proof costs 2.6 µs less, but still 16 µs, of which hashing is now under 2.
The same work costs a fifth more on sixteen cores, where for 0f04413 it costs a tenth more. So much of the rest is the runtime's, in a keeper that uses a third of one core.
We suspect the collector: a keeper now allows half as much garbage as it did, and the drill's heap is tiny. So a small heap may now have 64 MiB of garbage, which gains nothing at the target.
In one pair of runs on shared cores that gave 7% more proofs, for 26 MiB. Beside 0f04413, on 16 cores each, three runs then gave 0.94, 1.18 and 0.97, but up to a third of that machine's time was being stolen.

A quiet machine then timed that floor, and the assembly by itself: "without it" is the same build with `leastForVector` out of reach. Six drills ran side by side with `--for 20s`, in three alternating rounds.

| thousands of proofs a CPU-second: median (range) | 0f04413 | with the assembly | without it |
|---|---|---|---|
| 4 cores, as a keeper has at the target | 57.1 (46.8 to 63.3) | 78.4 (71.1 to 83.1) | 60.2 (56.9 to 62.7) |
| 8 cores | 50.8 (37.8 to 53.9) | 64.2 (64.0 to 68.9) | 51.2 (50.6 to 54.6) |

**The bar is met,** by 1.37 and 1.26. We had meant to delete the assembly, since the build that brought it gained so little. But by itself it gains 25 to 30%, and the ranges do not meet.
A new profile was flat: the largest costs left that are ours, which are growing stacks, decoding CBOR and reading the list, take under 4% each. They were left.

The processor is not the bottleneck at the target: a keeper's gigabit carries 45,000 proofs a second, which take under one of its four cores.

## After a restart
A keeper that has restarted knows no roots, so its first period takes 1.34 times the bytes. If all restart together, their links need a few minutes more than the period.
That wait is in the keeper's own queue, and a host's clock starts only when its challenge leaves it. The 2,048 that may be open are three seconds of a gigabit.
