# B572: a whole file was stored a second time if one of its holders was leaving

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes (P26). One holder ran `host leave`, `stat` said `whole`, and a second `put` of the file sent all of it to a new group, for good.

## Cause
A copy counted as a duplicate only if its group needed no work at all, and a good shelf whose host is leaving or has lowered its space needs a move.

## Fix
Such a shelf counts, since its host serves it until another has proved it (`seats.HoldAll`). It must check and prove its slot like the other n−1. A leaving host that is silent does not count,
nor does a seat that is to be drawn anew after a stolen key.

## Cost
A duplicate may be acknowledged on hosts that have said that they will go. If one goes before its shelf has moved, that is a loss like any other.

## Tests
`TestALeavingHolderStillCountsForADuplicate` in `keeper/tests/store`, which also stops that holder and wants no acknowledgement.

## Attacked
In the runs that [B571](b571-a-batch-stored-whole-files-again.md) describes, holders ran `host leave` just before a `put`, and some were also killed or had bytes of their slots flipped.
No file was acknowledged without six good slots, and a holder that only left, or lowered its space, caused no second copy.
