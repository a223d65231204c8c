# B3360: the judge did not count a freed slot as a hole unless somebody rebuilt it

Status: fixed.

## How it showed
Seed 368 of the simulator broke `not-robbed` five times, all in one group. No acknowledged file was harmed. We first suspected standbys, which had no part in it.

## Cause
A client vanished after nine of its ten slots had arrived. At the seal five hosts freed theirs. Four dishonest hosts, which is k, kept them, so the file was listed as partial.
One of the four trickled its reads, so nobody could rebuild a slot. No seat moved while the file was partial.
Then the keepers went back to a backup, which had neither the file nor its mark. The six honest holders reported damaged shelves, which were recorded as lost, and their seats moved.
That is a form of [B731](b731-a-league-after-a-lost-catalog.md), **which stays open**: the product is unchanged.

The judge's rule lets a seat with a hole move, and it passed the move from the one host that never had the slot. For a slot that a seal had freed, its only sign that the file was listed was a later rebuild. Here there was none.

## Fix
A freed slot of a failed store is also a hole if k slots of that file were kept from then until the move, and the catalog was lost in between.
The cost is that `not-robbed` does not report this form of B731, as it did not report the other. With fewer than k slots, or with no lost catalog, such a move still breaks the rule.

## Tests
Four stories in `internal/drill/verdict`, from "unless k shelves keep it through a lost catalog". The first fails without the fix, and the other three must still break the rule.
