# B1142: challenges of frozen hosts ended the pings of slow ones

Status: fixed.

## How it showed
Of 30 keepers of 40,000 hosts, 14 were killed and 14 restarted, as 2,000 hosts froze. In the next nine minutes those that had restarted ended 1,021 pings of hosts that took 7 s.
Eight of them also ran out of descriptors for a moment. No host lost a shelf, or had an offence.

## Cause
A keeper that is catching up has up to 50 challenges open on each host. Its 125 frozen ones filled the budget that pings shared, and hundreds of waiting calls then ended every call that was over a beat old.
Its limits on connections came to all of its descriptors, and left out its calls to other keepers, of which each silent host makes several.

## Fix
Pings have a budget of their own, which ends none within two beats. The limits leave 1,300 descriptors over.

## Tests
`TestAFullBudgetOfCallsCostsASlowHostNoSeatOrPing` in `internal/keeper/tests/proofs`.
