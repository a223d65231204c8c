# B5500: in a full network, signing sides can use up the room for repairs

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes (P4, P538). Twenty hosts at 2 of 6 were filled by 9bc13c75, and upgraded. Once sides were signed, free room fell from 65 MB to 27 and to 16.
One host then died, and two deadlines later 7 and 28 slots were still lost, in two runs of two. With no sides it healed in 15 s.

## Cause
Each move leaves its old shelf in the trash for a day. Only rebuilds within a grace had to leave some room for losses. The moves of stand-ins, of misplaced shelves and of `untrash`'s new draws could take a host's last byte.

## Fix
Every move of a good shelf whose holder could keep it leaves that room (`roomOn` in the planner). A host that has the shelf already may still take it back, unless it is only misplaced.

## Cost
In so full a network, stand-ins stay until the trash has gone or hosts are added.

## Tests
`TestGoodShelvesLeaveTheRoomForLossesUnlessTheirHolderMustGiveThemUp` in `internal/keeper/repair/planner`.
On real processes the case healed within a quarter of the deadline, in one run. The warning of trash had blamed outages that never happened, and now speaks of any move.
