# B3831: a gateway passed 512 MiB on an object of 10,000 parts again

Status: fixed.

## How it showed
A reviewing model's script for [B1450](b1450-nodes-passed-their-bounds-on-memory.md), which held at ba470c3f, gave a peak of 543 MiB (P52). It has 128 readers download one such object. No release had this.

## Cause
Each download held its own copy of the object's pieces. Terms added fields to a piece, which then took 184 bytes, and a heap profile had 225 MB in those copies.
B1450's test counted only what a read adds to that list.

## Fix
An object shares the extents of its row, and makes each piece as it is used (`names.Pieces`). On one swarm the peak was 526 MiB before, and 331 and 347 MiB in two runs after.

A pointer to the extent in each piece would have been a smaller change, and was not built. A write changes pieces in place as it packs them, so copies would have changed each other.

## Tests
`TestAnObjectTakesNoMemoryForEachPiece` in `client` fails without the fix.
