# B2103: a witness that ran release 0.1.0 still vouched for the catalog after it had lost its disk

Status: fixed.

## How it showed
A model that read the fix of [B1907](b1907-emptied-witnesses-still-vouched.md) suspected it. On fake time, a keeper with two witnesses of five was sure again when a third came back empty, and answered as that release does.

## Cause
That fix went by a flag in each answer, which the release does not send.

## Fix
A host of protocol 2 counts only once it has shown a tally since it last started, or been given one.

## Tests
Hosts of protocol 2 are now refused, and the fix is deleted. `TestAWitnessThatComesBackEmptyMakesNoKeeperSure` in `internal/keeper/tests/witnesses` has the same story with current hosts.
