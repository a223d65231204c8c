# The regenerating code, without inverting a matrix

- **Problem.** The regenerating code cuts repair traffic from 8 bytes a byte to 1.875, but decoding it naively inverts a matrix of up to 64
  × 64 for each set of hosts.
- **Options.** One large matrix by elimination; or three rounds of interpolation, applied by coefficient, by matrix or in tiles.
- **Choice.** Three rounds of interpolation, in tiles of at most 10 × 10.
- **Figure.** Decoding 256 KiB from a fresh set of hosts takes 131 µs instead of 382. A store costs about 0.3 CPU-seconds a gigabyte more
  than with Reed-Solomon.

## The problem
[Repair must be cheap in bytes](repair-must-be-cheap-in-bytes.md), so we want the product-matrix code: 1.875 bytes moved
for each byte rebuilt, where Reed-Solomon moves 8. Its price is arithmetic. A stripe is 64 symbols rather than 8, so taken
as a plain linear code it does eight times the work for each byte, and to decode it inverts a matrix of up to 64 × 64.

That inversion cannot be cached away. A reader takes whichever 8 of 24 hosts answer first, there are 735,471 such sets, and
a small file uses its set for a single stripe. Our first prototype, before there was a product, read a stripe with all its data
blocks missing at 0.7 GB/s. That is 1.4 of the 3.5 CPU-seconds a gigabyte that a whole fetch may take.

"The default code" here has 15 helpers. It [now has 16](one-more-helper.md).

## The idea
The code's matrices are Vandermonde matrices, so a stripe is really one polynomial F(x, y), and a node holds F(its point, y).
Every operation is then interpolation, whose coefficients have a closed form. Making any blocks from any k others takes three
rounds of small matrices ([docs/format.md](../docs/format.md)): about 2,000 products of a symbol at worst, against 4,096,
and no inversion. Encoding is the case in which the k others are the data, so one planner serves encoding, decoding and
restoring. A node's symbols are values of its polynomial at the first few nodes' points, and that is where the generator's
sparsity comes from: the first and last rounds then shrink with the number of missing blocks.

## Options
All were built on the same library and timed in one run: microseconds a stripe, one core of a shared Xeon VM with GFNI,
median of 5, 8-of-24 with d = 15 unless said. Gaps under 30% are noise. *Fresh* draws the hosts anew for each stripe, and so
includes planning. (With one block lost there are only 128 sets, so at 8-of-24 about half of those are still cached.)

| | encode 256 KiB | decode 256 KiB, 8 lost | the same, fresh | 64 KiB, 8 lost, fresh | 64 KiB, 1 lost, fresh | 16-of-48, 64 KiB, 16 lost, fresh |
|---|---|---|---|---|---|---|
| one matrix for the stripe, by elimination, in tiles | 428 | 223 | 382 | 237 | 19 | 3,269 |
| three rounds, a call for each coefficient | 260 | 259 | 285 | 99 | 17 | 354 |
| three rounds, each matrix given to the library whole | 169 | 117 | 197 | 120 | 30 | 562 |
| three rounds, in tiles of at most 10 × 10 | 86 | 78 | 131 | 80 | 29 | 567 |

Tiles win because the library uses GFNI only up to that size, even though we must add up their results ourselves. They lose
when there is little to multiply, since each takes a microsecond or two to set up. So we use **tiles, set up on first need,
unless a matrix's output is under 4 KiB**. In a second run, that rule took the fifth column from 38 to 18, and the same case at
16-of-48 from 191 to 48. The last 64 plans are kept, for the stripes of a large file.

## What we have
From that second run, on a busier machine (`go test ./internal/format/erasure -bench .`). GB/s on one core, data in cache. *rs* is
Reed-Solomon, *msr* the regenerating code, and GFNI a processor's instructions for finite fields.

| | rs 8-of-24 | msr 8-of-24, d=15 | the same without GFNI | msr 8-of-24, d=19 | rs 16-of-48 | msr 16-of-48, d=31 |
|---|---|---|---|---|---|---|
| bytes moved for each rebuilt | 8 | 1.875 | | 1.583 | 16 | 1.938 |
| encode, file bytes | 7.7 | 2.2 | 1.2 | 2.1 | 2.6 | 0.6 |
| decode, 1 lost | 35 | 13 | 8.6 | 9.5 | 16 | 6.0 |
| decode, all k lost | 12 | 3.2 | 1.5 | 2.0 | 2.1 | 0.8 |
| the same for 64 KiB, fresh | 7.7 | 0.75 | 0.41 | 0.43 | 1.4 | 0.11 |
| helper, bytes read | | 41 | 27 | 28 | | 23 |
| rebuild, bytes made | 4.3 | 5.2 | 2.3 | 3.8 | 0.6 | 1.4 |

So the default code costs a store about 0.3 CPU-seconds a gigabyte more than Reed-Solomon, and a fetch of a large file at
most 0.25. A fetch from the data slots does no arithmetic under either.

## Is it right?
The tests solve for the polynomial by plain elimination, with their own field, and compare every block and a share for
each. Once, outside the suite, we ran the default code on all 735,471 sets of 8 blocks, and on all 490,314 sets of 15 helpers
for each of the 24 targets. Every result was exact.

## Wrong guesses, and what is left
- We expected planning to vanish along with the inversion. At first it was two thirds of a fresh 64 KiB decode: less in
  arithmetic than in a map, and in the library's allocations. The map is gone. Planning is still over half of that worst
  case, 50 µs of 87. Kernels of our own would need no set-up, but are assembly to keep for each processor.
- Without GFNI, tiles are up to a fifth slower than whole matrices, and up to two thirds for fresh sets at 16-of-48. We
  did not add a third path for that.
- 16-of-48 takes two to seven times as long as the default, and pads a small file's slots by up to 1 KiB each.
- A larger d comes free with the construction: d = 19 moves 16% fewer bytes. But the cheap rebuild then needs 19 of the 23
  others to answer, so it is a choice (`Code.WithHelpers`) and not the default.
- GF(256) is too small for some widths, as the nodes' λ = x^α must differ: α = 15 allows 17 nodes. `Validate` says so. A
  power of two always works.
- A helper still reads its whole block to send an eighth of it, except towards blocks 0 to 6, where the share is simply one
  of its symbols. Nothing uses that yet to read less from disk.
