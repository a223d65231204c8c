# B2590: while an outage leaves only two invitations with hosts, one of them can get enough seats to take a file

Status: open. Effect: loss.

## How it showed
A model that tested placement found it on real processes, at 2 of 6, in two runs of two (P93). Three invitations had eight hosts, two and one.
That one was killed. Over a grace later a store was acknowledged with five seats on the first invitation, where four are allowed, though a host of the second was free. `status` had no warning. A repair did the same in another run.

With a fourth invitation the limit held, in one run. Release 0.1.0 showed it in two runs of four.
No file was lost. That would also take the loss of the first invitation's holders, before the seat has moved back. It had done so 15 s after the host's return, at a deadline of 40 s.

## Cause
`placement.PerInvitation` sets no limit below three invitations, and counts them among the hosts in good standing (`View.Shape`). A host that is gone is not among those.

## Why it is open
It was found late, and no fix has been tried.
One can read P93 as ending when the third invitation's hosts go. We do not, since an outage then takes a defence away without the admin's word.

To count gone hosts would refuse stores wherever the other invitation and the guests have under k hosts, until the admin had revoked one. To keep the limit only where it can be met would mend the case above, and stop no store.

## Tests
Expected failure: `TestTheLimitOnAnInvitationHoldsWhileAThirdOnesHostsAreGone` in `internal/keeper`.

## Known issue
Give each invitation hosts on several machines, or use more than three. `invitation list` shows how many hosts each has.
