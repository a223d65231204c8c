# B3372: a host can be told to hand over a stray to make way for a lost seat, and then not get that seat

Status: fixed.

## How it showed
Simulator seed 537 broke `kept`, under one of its schedules.
A stray went to the trash while another seat of its group was lost. Its own seat's holder had passed the handover's challenge, and the lost seat was rebuilt 0.4 s later. No slot was lost.

## Cause
The planner found no free host within the limits of placement, and took its last resort, a host that first hands its stray over. That host did so, and then refused the rebuild, as it had all that it could take.
Half a second later another host was found within the same limits; why it had not fitted before was not traced. `makeRoom` in `keeper/repair` ordered the handover before it knew that the host would take the order.

## Fix
The keeper orders the rebuild first, and has the stray handed over only if that shelf is the host's one reason to refuse. The host then takes the second order however full its link has become, within its memory and disk.

That still handed a shelf over while its group lacked a seat. So since [B5016](b5016-a-handover-in-a-group-that-lacks-seats.md) no host makes way: it keeps its stray until the group is whole. See `TestAHostKeepsItsStrayBesideTheShelfThatItRebuilds`.
