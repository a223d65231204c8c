# B869: guests that leave together can withhold `not_found` from a closed network

Status: open. Effect: requests.

## How it showed
Found while [trying to break the four rules](../breaking-the-four-rules.md). `TestGuestsThatLeaveAtARestartDoNotEndNotFound` is the expected failure.

## Cause
After a restart, keepers say `not_found` again once the hosts that are away have at most a tenth of the seats. Guests may hold a third, and they can see a restart, since the pings stop.
If k or more of them leave then, with over a tenth of the seats, the keepers wait for them even after every file is whole again. The admin can end that wait only by giving up `not_found`.
Guests that have every one of their seats need no restart, as a third of the witnesses goes with them. `status` said so in a run on real processes.
So free keys move a share, which they should not.

## What was tried
Nothing was built. The wait could count only invited hosts, since every file that a closed network acknowledges lies on at least k of them. But the tally does not say which hosts are guests,
and an old catalog may be from before the network was closed. Until both are handled the wait errs on the safe side.

## Known issue
If guests with over a tenth of the seats leave for good while all keepers restart, or guests with a third leave at once, an unknown ID stays `unavailable`, and `purge` waits for `end-wait --yes`. Restart keepers one at a time where there are three.
