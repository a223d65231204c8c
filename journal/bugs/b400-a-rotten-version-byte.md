# B400: a shelf with a rotten version byte was taken for a later version's

Status: fixed.

## How it showed
Found by a model that tested the fixes, from another's lead, on real processes. In a swarm of n hosts, both copies of a shelf's head were damaged, one in its version byte. Each repair in place failed with
`written by a later version`, and the slot was still lost after three deadlines (P4), in four runs of five. In the fifth the head stayed damaged too, but `stat` ended on `whole`; why was not traced. With the next byte damaged instead, it healed in seconds.

## Cause
If neither copy was whole, a host believed the version that a copy named, though its hash was wrong.

## Fix
Only a copy with the right hash can be a later version's (`ofLaterVersion` in `shelf/head.go`). The format already binds later versions to that hash.

## Cost
If a host goes back to an earlier program, and both copies of a later version's head have rotted too, it treats that shelf as one of its own that has lost its head. It already did so if their first bytes were gone.

## Tests
Two more cases in `TestTheScrubFindsDamageAndARebuildClearsIt` in `shelf`. On real processes the same case heals in seconds.

## Attacked
Not yet by anyone else.
