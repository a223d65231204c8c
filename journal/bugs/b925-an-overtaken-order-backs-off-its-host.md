# B925: a host that refused an out-of-date rebuild order was backed off as if it had failed

Status: fixed.

## How it showed
A resumed rebuild order can be refused with "the shelf has a later label". A test on fake time, with a mock host that gives that answer, showed that the host was then blamed.

## Cause
When a group changes keepers, an order that was signed from an older record can reach a host after a newer one. The host rightly refuses it. `orderFailed` in `repair/rebuild.go`
took that for the host's failure, though a keeper's own trouble must count against nobody (P33).

## Fix
The refusal is only the host's word, so the keeper asks for its signed orders. It blames nobody if one is for that shelf, and names a version of the group's record that is later than
the refused order's and that the catalog has reached (`wasOvertaken`). The next order is at least as late, so a liar cannot use the same label twice.

## Tests
`TestAHostIsNotBlamedForRefusingAnOrderThatWasOvertaken` and `TestAHostThatOnlyClaimsALaterOrderIsBlamed`, in `repair`.
