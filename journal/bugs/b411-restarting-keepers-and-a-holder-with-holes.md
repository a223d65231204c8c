# B411: while keepers kept restarting, a holder that could not fill its holes kept them

Status: fixed.

## How it showed
A model that tested repair saw it in the simulator: in seed 31006 at 9ed16f3, two lying hosts kept a hole each for 44 minutes. A model that tested fixes traced it, and showed it on real processes with an honest host.
That host had a shelf with a hole, and could write no more. With the keeper restarting every 1.2 graces, the slot was still lost after two deadlines, with two hosts free (P4). With a steady keeper it was back in 24 s, at a deadline of 60.

## Cause
A holder has two graces to fill its holes before other hosts are asked. That time was counted only in the keeper's memory, so each new keeper gave it again.

## Fix
The holder's time also ends half a deadline after the holes' date in the catalog (`holderHasTime` in `planner/clock.go`). Once the deadline has passed, as after an outage, it ends early only for a holder that has failed a repair or been late.
The case on real processes then healed in 6 s. Seed 31006 passes at 9ed16f3 with this fix alone.

## Cost
A shelf with old holes may be moved after one step, where its holder would have filled them within two graces. A keeper must still last for a step, which is a twentieth of the deadline or more.

## Tests
`TestAHolderDoesNotKeepItsHolesWhileTheKeeperKeepsRestarting` in `keeper/repair/planner`. Two tests there of the holder's two graces dated their holes in 1970. They now date them at their start, and pass with and without the fix.

## Attacked
By a model that tested fixes, and wrote none of this one, and was the second model of the two changed tests. The first case was run again on real processes, and healed in 6 s. The rest was measured on the planner alone.

A slow honest holder can now lose a seat that has old holes. At the default deadline, a new keeper gives it 10 minutes for holes up to 5 minutes old, 5 for those of 10 minutes, and about 95 s for those of 14 minutes or more.
Just before the deadline that falls further, to 20 s at 29 minutes. Another host is then asked beside it, and the first to pass its proof has the seat. One abandoned repair counts as failing, whoever's link was at fault.
So the two tests do ask less than they did. The change was kept: a steady keeper would have asked another host already for holes of that age, and a holder that is slow cannot be told from one that stalls.
`TestASlowHolderOfOldHolesHasATurn` now holds what is left for old holes.

A lead, from reading, which was not run: holes that could not be filled until after the deadline, a holder that always says that it is busy, and keepers that never last two graces.
