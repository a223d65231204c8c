# B1664: on an overloaded machine, repairs were late, and replaced shelves went to the trash while another holder was silent

Status: fixed.

## How it showed
Eight of 20 seeds of the drill [failed at release 0.1.0](../runs-of-the-check.md#release-010), while the hypervisor took up to 60% of the machine. Seed 33013 is [B1422](b1422-a-trickling-host-was-caught-late-in-a-storm.md), and 33012 is [B1665](b1665-kept-gives-a-false-alarm.md).
Seeds 33001, 33003, 33007 and 33008 had late repairs (P4), among other delays. In 33009 and 33014 a shelf was dropped up to 3.9 s into another holder's silence, where the judge allows 2.5 s. Another host had each dropped slot.

## Cause
Timers were up to 1.7 s late, with a deadline of 30 s, and before both drops a call to etcd had failed. Those runs cannot be replayed. Reading found three gaps that fit, and tests then showed the first two.
- The keeper checked that the group was whole before the successor's proof and two calls to etcd, and afterwards only once a beat.
- It went by a view that stands still while it, or a holder's own keeper, is short of processor. News of a holder counted for a whole grace, and so did no news at all after a restart.
- A host that had its successor's proof went on, though the keeper had called the drop off.

## Fix
The last step before each order of a drop is to check the group again (`confirmWhole`). Each holder must have answered a ping of the last four beats, or be known to answer late.
The keeper waits half a minute for such news, and else leaves the drop to the next inventory. The host's last step is to see that the order stands.

The late repairs belong to [B1705](b1705-admission-ignores-processors.md).

## Cost
On a busy machine strays stay longer.

## Tests
`TestAGroupIsCheckedAgainJustBeforeADrop` in `keeper/handover`.
