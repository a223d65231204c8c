# A quicker gate

## The problem
`.ci/run` took 32 minutes on 32 cores, since its stages ran in turn. And one new kind of fault drew the faults of every seed anew, so that the list of known failures had to be made afresh.

## Seeds that keep their faults
| option | result |
|---|---|
| Draw every kind from the seed and its own name | One mechanism, but it would have replaced the faults of all 500 seeds once. Not built |
| Commit 500 plans | Fresh seeds would still change. Not built |
| **Freeze the original draw, and draw each added kind from its name** | Seeds 7, 20, 490 and 510 gave the checksums of 0f04413, and a test pins the faults of seeds 1 to 3,000 |

A seed's faults are now fixed, but the order of its goroutines still changes with the nodes. We expected the faults to matter more. Yet three of the four known failures of 0f04413
stopped showing once the nodes had changed, under 10 to 16 schedules each, and their plans were deleted. The fourth bug was fixed.

## Stages side by side
The work is about 350 core-minutes: 175 for the simulator, and most of the rest under the race detector. Each row is one run on a virtual machine with 32 cores.

| arrangement | result |
|---|---|
| Everything at once, with ten cores reserved for the real clock | The hypervisor took 40 to 50% of the time, on reserved cores too. The drill's timers were up to 2.9 s late, and both its seeds broke promises. The same build kept them on a quiet machine, with timers 0.25 s late |
| The keeper's race tests four to a process, in the order of their files | One that lasts a day of fake time began late, and was stopped after 12 minutes |
| Twenty cores reserved, other stages paused while time is stolen, and long race tests first | The drill passed. Two fifths of the machine was idle for four minutes, and seed 420 ran alone for the last three. It took 1,102 s, with other work beside it, and failed as below |
| **Sixteen cores reserved, seeds 420 and 500 first, and no instrumenting of the standard library's curve arithmetic** | Passed in 835 s, though stolen time paused the other stages for over a minute |
| The same, on a day when the hypervisor took 10 to 40% in bursts, even with the other stages paused | The drill used 3.7 of its five cores, and fell behind. Both seeds broke promises of time in all six runs, of three builds, one of which had passed before. Once the judge also found a shelf dropped while another holder was silent, and a store over quota just after the catalog was lost. Both were [false alarms](#two-more-false-alarms). So the drill now has 21 cores, and the stages on fake time wait for it |

Leaving that arithmetic and X25519 uninstrumented saved 16% of the processor time of 13 of the keeper's tests, in one run of each. The other changes were not timed alone.

## A false alarm of the judge
The third run broke `names` in seeds 389 and 499. The ledger shows that the faults had left a group of that time with 2 of its 8 slots, and 2 of its 10, which is under k.
The rule allows for faults on over n−k hosts, and had two errors. It counted only faults that last, but an erasure takes no time in the simulator.
And after a later write it wanted every key read, even one that had been destroyed before. That run also found an open bug, B870, with no test.

A second model read both records and agreed, but found the first mend too lax: erasures of unrelated files excused a name. They must now cover one group, and more than plain files.
The record has no roots for a name's writes, so the judge still cannot tell exactly which keys were destroyed.

## Two more false alarms
Both come from the record of one starved run, of seed 4. Starvation widened the windows, but the faults were the judge's.

**A store over quota was taken.** The store that used up the quota ran from 47.7 to 53.7 s, and the only keeper lost its disk from 48.0 to 50.8 s. The new catalog listed that group's files from the shelves at 53.4 s,
which charges nobody. The next store was taken and charged, and a third was refused with exactly one file counted. That is the limit that Guarantees states under "Exact quotas".
The probe now records when the first store began, and is excused only if the catalog was lost since. The existing `FromCatalog` would also have excused a mere restart, so it was not used.

**A shelf was dropped while another slot's holder was silent.** That holder had died at 36 s, and a successor had had the slot since 38 s. The drill erased all of the successor's shelves from 106.5 to 109.8 s.
It went on answering, and owned up to each shelf as it was challenged, to this one at 119.1 s. Another seat's replaced shelf went to the trash at 116.9 s, after its own successor had passed a challenge.
So no holder of a seat was silent, the loss was found within a period, and the drop cost the file no slot. The judge had taken the dead host for the holder, since no other disk had the slot any more.
It now counts a successor whose slot the drill has destroyed, for one period.
