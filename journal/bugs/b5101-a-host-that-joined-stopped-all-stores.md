# B5101: one host that joined n half-full hosts stopped all their stores

Status: fixed.

## How it showed
A model that tested the [empty reserve](../an-empty-reserve.md) found it on real processes (P28). Six hosts of 100 MB held 55 MB each, at 2 of 6, and took stores. A seventh joined, with 100 MB or with 1 MB, and every store was refused until it was switched off.
With the smaller reserve of 9bc13c75 the hosts had to be about 72% full for that.

## Cause
The reserve jumped from zero to 0.93 at the seventh host. But the six had a seat in every group, so none of them could have used it.

## Fix
`usableReserve` in `keeper/view` scales the reserve by what the hosts beyond the n fullest hold, and half of what they could still be given, against what one of the n holds. So it grows as the new host takes seats, and stays small beside a small host.
A swarm whose seats are spread, or that is young, has the whole of it as before. It is never under the tenth that P271 has always promised. [B5011](b5011-old-trash-stopped-repair.md) has that promise's old and new words.

A limit for each host, by the groups in which it has no seat, was not built. It would have lowered the reserve of evenly filled small swarms too, which need it for their trash.

## Cost
Stores stop sooner after a join than they would have without it, since a loss can now be repaired. If the n hosts are about nine tenths full, or within one shelf of full, they stop at once.
Small hosts beside n large ones keep less empty than they did, where [B1985](b1985-only-n-hosts-have-room.md) already limits repair.

## Tests
`TestAHostThatJoinsNHalfFullOnesStopsNoStore` in `internal/keeper/tests/repair`. The large and the small host failed without the fix, and the third case guards the replacement of a host. On real processes all five stores after the join are taken.
