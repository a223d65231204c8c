# B915: a store blamed the hosts that had replaced those which failed it

Status: fixed.

## How it showed
Simulator seed 358 at 9894bd27 broke `progress`. Five hosts of 18 gave the client wrong proofs, but the errors of the failed stores named twelve.
A print at the client's check showed that only the five had ever failed it.

## Cause
A delivery knows its failures by seat. It has the keeper replace the failed hosts one by one. If there was no spare for one of them, it gave up the ticket and blamed whoever had those seats by then.
So the client avoided sound hosts to which it had sent nothing, and reported them to the keeper. A keeper heeds only the last n−k hosts that a client avoids, so they could also push the hostile ones off that list.

## Fix
The client blames the hosts that it tried, and does not report a seat whose host has been replaced (`client/upload/deliver.go`).

## Tests
`TestAHostIsNotBlamedForTheOneThatItReplaced` in `client`, which failed before the fix.
