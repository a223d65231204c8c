# Waiting for hosts, counted by seats

**Problem.** A keeper that had lost its catalog was sure once k hosts had been heard and no more came. It then said `not_found` of files on the others.
**Options.** Wait longer; count hosts against a signed number; count groups; count seats against a signed number.
**Choice.** Seats. Every mark carries their number, and nothing is `not_found` until nine tenths are shown, or the admin runs `end-wait`.
**Figure.** With 24 of 48 hosts out of reach, 7 acknowledged files were `not_found`. Now none is: 8 were `unavailable`, and all 240 were read once the hosts were back.

## Options
| option | why not |
|---|---|
| a longer quiet time | a partition can outlast any |
| a signed number of hosts | keys are free. A thousand that hold nothing would complete the count, or hold it open |
| a signed number of groups | one shelf makes a group known, and says nothing of the files that were stored in it after a snapshot |
| **a signed number of seats** | chosen. To count, a host must show a shelf that a keeper ordered |

Only the choice was built. The figure is one run at 8 of 24, and the one from before is a reviewer's.

## What the count needs
- **Only shelves from before the loss count.** Repair goes on during the wait, and would otherwise complete the count by itself. A shelf that has been
  replaced meanwhile still counts, or the wait would not end when the missing hosts came back.
- **The total outlives a second loss.** A waiting catalog signs the number that it waits for, not its own smaller one.
- **A restart is a possible loss.** After a snapshot of a keeper and k hosts, nothing that is running knows that time has gone back. The old survey stopped
  counting hosts once it had given them up for gone, and so became sure. They now go on counting. That catalog knows its hosts, so fewer than k missing is enough.
- **Only `not_found` waits,** and the word to a volunteer that it is safe to leave. Handovers, relabelling and spreading used to wait for certainty too, which now may take days.

## What it costs
If all keepers restart while k or more hosts with over a tenth of the seats are gone for good, misses stay `unavailable` until the admin says so. `status`
gives the figures and the command. A file whose hosts are all among the last tenth is still denied. At first a host could also
count old labels as seats: [attacks by strangers](attacks-by-strangers.md) has that, and the mend.

## A wrong guess
We first let a keeper that starts later take the recorded end of the wait as its own. It would then have answered `stat` before it had heard any host.
It now makes its own short survey, as before, and only skips the count.

## A slow host was never heard
In the simulator, at the true deadline, 5 of 60 seeds took sound shelves from a slow host after a lost catalog. A host gives up on its call to join after
10 s, and the keeper's call back ended with it. A host that took longer to answer could so never join, and its seats seemed vacant. The drill's
deadline of 30 s had hidden that, as its whole grace is 5 s. The call back now has the grace, whatever the caller does. Four of those seeds were run again, and pass.
