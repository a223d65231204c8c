# Repair must be cheap in bytes

- **Problem.** When a region of 2,000 hosts is lost, 300 TB must be rebuilt within 30 minutes over links of 100 Mbit/s.
- **Options.** Plain copies, Reed-Solomon codes of several widths, or a regenerating code.
- **Choice.** A regenerating code of 8 of 24, which reads 1.875 bytes for each byte rebuilt, where Reed-Solomon reads 8.
- **Figure.** The links then allow healing in 20 minutes, against 84 with Reed-Solomon.
- **Since then.** The default has [16 helpers](one-more-helper.md), not 15.

## The problem
A region of 2,000 hosts takes 300 TB with it, and the other 38,000 have 30 minutes and 100 Mbit/s each to make it again.
We knew from arithmetic, before we wrote anything, that the erasure code decides this and no scheduler can. The *floor* is the
lost bytes, times the bytes read for each byte rebuilt, over the sum of the surviving links (`repair.Floor`; its test
holds two of the rows below).

## Options
Closed form, for 2 PB on 40,000 hosts in about a million groups placed at random.

| code | disk a host | read per byte rebuilt | floor | odds of losing any file if 15% / 20% go at once |
|---|---|---|---|---|
| 3 copies | 150 GB | 1 | 11 min | certain / certain |
| Reed-Solomon 10 of 20 | 100 GB | 10 | 70 min | certain / certain |
| Reed-Solomon 29 of 80 (Storj) | 138 GB | 29 | 281 min | 5e-18 / 3e-12 |
| Reed-Solomon 8 of 24 | 150 GB | 8 | 84 min | 1e-3 / 9e-2 |
| the same, one decode serving all of a file's lost slots | 150 GB | 5.1 | 54 min | 1e-3 / 9e-2 |
| regenerating 8 of 20, 15 helpers | 125 GB | 1.875 | 16 min | 0.4 / certain |
| regenerating 8 of 24, 15 helpers | 150 GB | 1.875 | 20 min | 1e-3 / 9e-2 |

Waiting for several losses before repairing, as Storj and Sia do, spreads one decode over many slots. The promise of 30
minutes rules that out.

## The choice
8 of 24, with a product-matrix regenerating code as the goal. It is the only row that heals inside the deadline and
keeps every file through a loss three times as large as that region.

Reed-Solomon 8 of 24 was built first, so that there is an honest baseline to measure against. Its storm is in
[README.md](README.md). The format was fixed for both codes at once: a block is a row of equal symbols, of which
Reed-Solomon has one, and a group names its code. Rebuilds are written in terms of *shares* from *d* helpers, where a
Reed-Solomon share is the whole block and d is k, so the second code needs no second path.

The regenerating code became the default once it was measured in the same storm: 2.3 bytes on the wire for each lost one where
the baseline moved 14 to 17, and 0.9 to 1.3 of the deadline where that took 6 to 8. Reed-Solomon stays selectable, for a network
whose links are ample and whose processors are not.

## What it costs
A helper reads eight bytes from its disk for each that it sends, a rebuild needs 15 hosts to answer where Reed-Solomon needs 8
(with fewer it falls back to whole blocks), and coding takes more processor time: see [regenerating-code.md](regenerating-code.md).
Either code takes three times the file's size on disk, and 24 connections and 24 syncs for every store. A slot that has quietly lost a few
cells is not found quickly by any code: see the README's limits.
