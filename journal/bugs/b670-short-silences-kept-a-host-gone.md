# B670: short silences kept a host that had come back gone

Status: fixed.

## How it showed
Found by a model that tested the fix to [B279](b279-a-return-hides-a-loss.md), on real processes. The previous release has it too.
At a deadline of 30 s, a host with 60 shelves and replies 0.3 s late came back from one outage, and was then paused for 0.7 s in about every 5.5.
It stayed `gone` for the whole run of 70 s, and `status` counted its 60 sound slots as lost. A host that did the same without the outage stayed good. No data was lost.
At the default deadline it takes a silence of over 10 s during each pass over the host's shelves.

## Cause
A host that was gone must prove all its shelves before it is good. Any silence ended its return, and its next answer began a new one, with every proof owed again.

## Fix
The proofs that it has given stand through a silence, unless that would make a good host gone: it lasts a grace, or the host's downtime is at its limit (`GoneAgain` in `judge/presence.go`).
A restart still makes it owe them all. It must still serve a read, and work off its downtime ([B32](b32-mostly-down.md)), and its open challenges are excused after each silence as before.

## Cost
A shelf that is proved during a return, and destroyed in a short silence before the return ends, is found at its next turn, as on a host that never left.

## Tests
`TestAHostThatWasGoneIsGoodAgainThoughItHasShortSilences` in `keeper/tests/members` fails without the fix. `TestAHostThatIsSilentForAGraceAsItReturnsOwesAllItsProofsAgain` guards the other half of the rule.
In the model's case the host is now good within three pauses, and no slot counts as lost.

## Attacked
By its author, on real processes. A host that came back and was then paused for 4 s in every 5 stayed gone, with all its slots counted as lost. It was good 3 s after the pauses ended.

By a model that wrote none of the fix, on real processes. A returning host with 60 shelves lost 20 of them in a pause of 1.5 s, and in another run in a restart. `status` never counted too few lost slots, and all were rebuilt in 16 s, of a deadline of 30.
