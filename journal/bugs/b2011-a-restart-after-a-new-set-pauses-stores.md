# B2011: stores waited a minute or more if all keepers restarted just after `code` or `keeper add`

Status: fixed.

## How it showed
A model that tested the fix of B1903 saw it in a new network, on real processes (P28). `put` said that the keepers had been restored or replaced. 779d6422 took the store.

## Cause
A catalog that started under another set than its generation's feared a rival (`Wait.MayHaveRival`), whatever that set had changed.
It then stored nothing until its witnesses had had its mark for four beats.

## Fix
Only former members can run a rival, and only if they can have a quorum. New members wait for a majority of the old ones unless so many have been removed.
So the set alone says whether there may be a rival (`Set.LeavesQuorum`). The same rule mends [B2050](b2050-new-keepers-that-meet-only-new-hosts.md), and most of [B1669](b1669-replacing-a-member-stops-stores.md).

## Tests
`TestANewNetworkStoresAfterARestartUnderALaterSet` in `internal/keeper/tests/keys`, and `TestOnlyFormerMembersThatAreNotWaitedForCanKeepAQuorum` in `format/identity`.
