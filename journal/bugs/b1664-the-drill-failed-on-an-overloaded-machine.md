# B1664: on an overloaded machine, repairs were late, and replaced shelves went to the trash while another holder was silent

Status: open. Effect: repair. Not reproduced.

## How it showed
Eight of 20 seeds of the drill [failed at release 0.1.0](../runs-of-the-check.md#release-010), while the hypervisor took up to 60% of the machine. Seed 33013 is [B1422](b1422-a-trickling-host-was-caught-late-in-a-storm.md), and 33012 is [B1665](b1665-kept-gives-a-false-alarm.md).
Seeds 33001, 33003, 33007 and 33008 had late repairs (P4), among other delays. In 33009 and 33014 a shelf was dropped up to 3.9 s into another holder's silence, where the judge allows 2.5 s. Another host had each dropped slot.

## Cause
Not traced. Timers were up to 1.7 s late, with a deadline of 30 s, and before both drops a call to etcd had failed. A seed does not fix the timing of real processes, and these six have not been repeated under such a load.

## Known issue
Leave keepers and hosts some processor to spare. No file was lost.
