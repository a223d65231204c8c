# B2070: a keeper with a full disk exited when the members changed

Status: fixed.

## How it showed
A model that tested the fix of B1986 found it on real processes (P9, P276). A plain keeper's disk was full while a member was removed. It exited with "no space left on device", and stayed down.

## Cause
That fix saves the new set in the file `members`, and both places that do so ended the process if the write failed.

## Fix
The keeper logs the error once, and tries again each second until the write works, it is stopped, or its folder goes.
Running on with the set only in memory was rejected: B1986 relies on a keeper having saved the new members before it works with them.

## Cost
While it waits, the keeper answers no calls and serves no metrics.

## Tests
`TestAKeeperWaitsUntilItCanSaveNewMembers` in `app/cli`.
