# B1544: an older copy of the network's folder handed out a revoked invitation

Status: fixed.

## How it showed
A model that tested the admin's tools ran `invitation add` in a copy, for a name that the original had since revoked. Hosts that joined with it were guests, in 2 runs of 2.

## Cause
`invitation add` and `invitation refresh` did not check that the copy is the newest.

## Fix
Both refuse a copy whose set the keepers have replaced. `invitation add` still works when no keeper answers, as in a network that has yet to start.

## Tests
`TestAnOlderCopyHandsOutNoInvitation` in `cli`.
