# B2682: a file that is stored again after an old or lost catalog can get a second copy

Status: open. Effect: requests. Not reproduced.

## How it showed
In [the last check of ba470c3f](../the-last-check.md), on real processes, for 2 of 283 files that were stored twice (P26). The checker had excused the copies that were needed because a holder was away. The record was not kept.

## Cause
It is not known. Stores go on before every host has shown its shelves, so a keeper may not yet know of the first copy.

## What was tried
On fake time, a file was stored again at once after its catalog had been lost, with all 15 hosts running. No second copy was made.

## Known issue
The second copy takes room and quota. Both can be read.
