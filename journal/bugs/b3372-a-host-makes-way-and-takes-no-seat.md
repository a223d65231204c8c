# B3372: a host can be told to hand over a stray to make way for a lost seat, and then not get that seat

Status: open. Effect: repair. Not reproduced.

## How it showed
Simulator seed 537 broke `kept`, with [the patch for B3370](../unmerged/b3370-attempt.patch) applied: `drill sim --plan journal/unmerged/b3372-seed-537.json`. Without it that plan has another schedule, and passes, but the bug is there all the same.
A stray went to the trash while another seat of its group was lost. Its own seat's holder had passed the handover's challenge, and the lost seat was rebuilt 0.4 s later. No slot was lost.

## Cause
The planner found no free host within the limits of placement, and took its last resort, a host that first hands its stray over. That host did so, and then refused the rebuild, as it had all that it could take.
Half a second later another host was found within the same limits; why it had not fitted before was not traced. `makeRoom` in `keeper/repair` orders the handover before it knows that the host will take the order.

## Known issue
In a small network a spare copy of a shelf can go to the trash, for no gain, while its group lacks another slot. It can be read there for a day at least.
