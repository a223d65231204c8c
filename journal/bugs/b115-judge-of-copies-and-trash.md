# B115: the drill's judge blamed a crowd for a later store's copy, and did not know that trash can be needed

Status: fixed.

## How it showed
`make sim SEEDS=1001-1040 SIMFLAGS="--faults client-crowd,host-pause-short,host-pause-long,host-slow"` broke `one-copy` in seeds 1006, 1010, 1012 and 1015 at 5e9cbf0.
In 1015 the crowd made one copy. Ordinary stores of two of its files came later, while a host of those copies held back every answer, and each made a second copy.
The product was right: a copy acknowledges a duplicate only if all n hosts prove it, and a store need not wait for a slow one.

The rules for the trash and for retired copies were found to be out of date by reading them. No seed had failed by them. Without the excuse for retired copies, seed 94 showed B116.

## Cause
1. `one-copy` stretched the crowd's time to the last store of the file, and the record gave a slow host no effect, so it did not count as at fault.
   The same stretch hid faults: if anything went wrong before a later store, the crowd's own copies were not counted at all.
2. `trash` demanded that a slot be gone after eight days. Since B10 a host must keep it while its group is short of slots, and nothing checked that it did.
3. The repair clock stopped for good for a copy that `status` had once counted as retired. Since B6 no copy is given up.

## Fix
1. The crowd is judged by its own stores. A later copy is excused only by a fault that came before it, and the record says when a host is slow.
2. After the week, time counts only while the group lacks no slot and a keeper can say so. A slot that leaves the trash while no other host has it breaks `trash`, once there has been time to notice.
3. That excuse is gone. A copy that has k slots again must be repaired within the deadline.

## Cost
None to the product. Only every 500th simulator seed runs long enough for the trash to expire.

## Tests
`TestVerdicts` in `internal/drill/verdict` has stories on both sides of each rule.

## Attacked
A second model planted twelve faults in stories. One passed: a host that had been slow at any time since the crowd excused a later copy. It now does so only for a store that
begins before the host has been prompt for a grace.
