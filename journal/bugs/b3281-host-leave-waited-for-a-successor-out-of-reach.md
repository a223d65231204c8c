# B3281: `host leave` waited in silence for a successor that it could not call

Status: fixed.

## How it showed
Two hosts, one for each disk, ran behind a router that forwards both ports but loops no call back. One left, its shelves went to the other, and `host leave` neither ended nor said why.

## Cause
A host frees a shelf only after it has itself challenged the seat's holder. The keepers could reach both hosts, so they saw nothing to mend.

## Fix
The host names the successor in `host leave` and `host status`. Once its calls have had no answer for half a deadline, it says so in its refusal of the drop.
The keeper, which has just had a proof from that successor, then marks the seat for a second draw, if any host is free. The shelf still goes only by a handover.
If the host gets through first, the mark is removed.

That costs one more copy of the shelf, and an honest successor its seat. It rests on a stranger's word, so the group's record allows it once for each ordinary move of the seat.
A host that cannot call the second successor either goes on naming it, and fails after `--timeout`.

Two other designs were dropped, by reading. The mark that `untrash` uses forbids the handover until the seat has moved, so with no free host a short outage would block a leave for good.
Preferring another machine for the first draw does not help where the placement limits admit only the neighbour, nor against a firewall.

The tests are in `keeper/tests/repair/successors_test.go`. The drill's judge has no excuse for such a move, and needs none: the only fault that cuts two hosts apart, `relay-cut`, lasts at most a twentieth of a deadline.
