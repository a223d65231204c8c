# B1714: an altered client can pass its quota by leaving the same files unfinished again, or at each keeper

Status: partly fixed. Effect: requests.

## How it showed
A model that reviewed the known limits read it in the code (P62), and the test confirms it.

## Cause
Hosts keep what they have proved, but an uncommitted store is charged only at the seal. Until then only the allowance of 256 wasted groups at each keeper bounds it.

## Fix
A ticket that ends without its commit holds its part of the quota until its group is billed (`intake/unfinished.go`). If only that stands in an offer's way, the keeper seals those groups at once, and answers `busy` meanwhile.
The bill asks the hosts what they kept, so the next offer gets a ticket or is `denied`.

To count every such ticket would deny an honest operator near its quota its next try, when a host has failed after the proofs. So up to n further tries at the same file take its part over.

## What was tried for the rest
Every try was made to count. The expected failure then passed, but `TestAFailedStoreDeniesNoneThatFitsTheQuota` failed: the honest operator's second try was `denied`, with room in its quota for the file.
A keeper sees the same from both operators, so it was not kept.

## Cost
Near its quota, an operator that gives up on one file and offers another waits for a seal. A shared group that is sealed early counts against its allowance of wasted groups.
A quota is still not exact. Copies that those further tries leave are charged only at their seal ([B42](b42-spoiled-stores.md)), and a keeper knows only of its own tickets, until it restarts.

## Tests
In `keeper/tests/store`, `TestStoresThatAreNeverCommittedStayWithinAQuota` and `TestOneFileCannotBeLeftUnfinishedWithoutEnd` failed without the fix. `TestAFailedStoreDeniesNoneThatFitsTheQuota` has the honest operator.
The second also has the expected failure. On real processes, a `put` of 100 MiB was killed under a quota of 150, and another file of that size was then stored.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds. The bug stays open, since for tickets at several keepers it shows only that a fix would cost a write.

An honest operator whose host fails after the proofs, and an altered one that drops its commit, send a keeper the same offers. Until the seal no keeper knows what the hosts have kept.
So the further tries must either count, which denies the honest operator a file that fits its quota, or be free until the seal. To seal before each try would cost the honest operator a group of its allowance for each failed host.
For keepers to know of each other's tickets, each ticket would need a write to the catalog before its upload: a second one for every store. The excess is bounded, and is charged at the seal.

## Known issue
The excess is charged in the end, and the operator is then denied. Revoke one that does this.
