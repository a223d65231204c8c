# B925: a host that refuses an out-of-date rebuild order is backed off as if it had failed

Status: open. Effect: repair.

## How it showed
A resumed rebuild order can be refused with "the shelf has a later label". A test on fake time, with a mock host that gives that answer, shows that the host is then blamed.
How often that happens on real processes has not been measured.

## Cause
When a group changes keepers, an order that was signed from an older record can reach a host after a newer one. The host rightly refuses it. `orderFailed` in `repair/move.go`
takes that for the host's failure, though a keeper's own trouble must count against nobody (P33).

## What a fix needs
The refusal is only the host's word, so to excuse it always would let a liar have its move resumed for ever. The host could send the later label with its refusal, for the keeper to check.

## Tests
`TestAHostIsNotBlamedForRefusingAnOrderThatWasOvertaken` in `repair` is the expected failure.

## Known issue
If a group changes keepers during a repair, an honest host may be passed over for rebuilds for a while, and its shelf may be rebuilt again elsewhere. It loses no seat, and is not banned.
