# B1450: a gateway passed 512 MiB on an object of 10,000 parts

Status: fixed.

## How it showed
A model that tested heavy use had 128 readers download one such object. The gateway reached 570 to 593 MiB (P52).

## Cause
Before its first byte, each read made a closure for every part, with a copy of that part's description.

## Fix
A read keeps only an offset for each part. Closures without the copies still gave 533 MiB, and offsets give 428. Each was run once.

## Tests
`TestACopyHoldsLittleForEachPiece` in `client` fails without the fix.
