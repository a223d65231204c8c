# B5202: shelves that a host refused for want of room took all of its turns, and files that would have fitted were lost

Status: fixed.

## How it showed
A model that tried to break the fix of [B5010](b5010-seats-with-no-host-stopped-all-repair.md) found it on real processes, with and without that fix. At 2 of 6 on six hosts, one came back with an empty disk that had room for its 60 small shelves, and for none of its 20 large ones.
It got one of the small, or none, in a deadline. With one host dead and four such disks in turn, 7 to 50 of the 60 small files were lost (P4, P11).

## Cause
A holder is asked to rebuild its shelf whatever room it has, since it may have most of it already. Its refusal was taken for load, which costs the host its turn until its next status, and the shelf nothing.
Large shelves are first in the queue, so a dozen of them took every turn.

## Fix
The host names the cause. Such a refusal costs it no turn, and that shelf is not offered to it again until it has gained room, or for a time that grows to a grace.
A host that has not been upgraded names no cause, and still has the bug. In the same test each host then had all 60 in 6 s.

An earlier form of that test had disks with room for three of the large shelves. With the fix it still lost 9 small files: each host took the large ones first, and then filled its disk with about 28 of the small.
Which shelves a host should take when not all fit has not been looked at.

## Cost
Each shelf that does not fit is still offered to its holder once in a grace.

## Tests
`TestAHostWithASmallerDiskGetsBackTheShelvesThatFit` in `internal/keeper/tests/repair`.
