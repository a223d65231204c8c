# B311: a mostly-down host was given a lost seat, if it was full

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code. On real processes, a host lost its seat for being mostly down, and that shelf took up its room. When the slot was lost again,
the host got the seat back in a brief return, in two runs of two, and `status` then counted no loss (P46). With room to spare it got none.

## Cause
The planner asks a full host for a shelf that it has some of ([B200](b200-a-half-made-shelf-took-its-own-room.md)). That search lacked the rule of [B273](b273-repair-onto-a-host-that-is-mostly-down.md).

## Fix
Both searches use one rule (`maySeat` in `planner/search.go`). In the first case the host then got no seat until it stayed.

## Cost
That of B273.

## Tests
`TestAHostThatIsMostlyDownGetsNoSeatForWhatItHasOfAShelf` in `keeper/repair/planner`.

## Attacked
A model that tested fixes, and wrote none of it, repeated the first case on real processes. The host got no seat in eight brief returns, `status` counted the loss, and the file was whole 6 s after the host stayed.
By reading, every search for a new host goes through `maySeat`, but a holder's repair in place does not. No new case was tried.
