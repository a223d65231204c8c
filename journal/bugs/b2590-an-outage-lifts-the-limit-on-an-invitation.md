# B2590: while an outage leaves only two invitations with hosts, one of them can get enough seats to take a file

Status: fixed.

## How it showed
A model that tested placement found it on real processes, at 2 of 6, in two runs of two (P93). Three invitations had eight hosts, two and one.
That one was killed. Over a grace later a store was acknowledged with five seats on the first invitation, where four are allowed, though a host of the second was free. `status` had no warning. A repair did the same in another run.

With a fourth invitation the limit held, in one run. Release 0.1.0 showed it in two runs of four.
No file was lost. That would also take the loss of the first invitation's holders, before the seat has moved back. It had done so 15 s after the host's return, at a deadline of 40 s.

## Cause
`placement.PerInvitation` set no limit below three invitations, and counted them among the hosts in good standing (`View.Shape`). A host that is gone is not among those.

## Fix
[Signed sides](../signed-sides.md) replace the limit, and do not depend on any host. An upgraded network in which three invitations have ever had hosts takes no new file until its admin has signed sides or their absence, and its repairs keep the old limit meanwhile.

## Cost
That step at the upgrade. And stores are `busy` while an outage leaves a side with fewer hosts than seats.

## Tests
`internal/keeper/tests/members/sides_test.go`.
