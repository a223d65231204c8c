# B2431: a member that missed a change of members and its reversal took the catalog back

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes, in three runs of three (P10, P17, P262). With the third of three members down, it went to one member, wrote, stopped that one, and went back to three.
The third started before the first, and founded the quorum on its old log. The catalog then counted as lost. No file was lost, and no answer was wrong.

## Cause
A keeper reads the former members only at its start, and started again only if a set's members differed from its own. So it did not know that it had anyone to wait for.

## Fix
`CheckSet` also fails if the set has a later change than the keeper started with. The keeper then starts again, as after any change. The finder's script holds.
It hears of the set from the other members, during the wait that comes before any founding with a member absent.

## Cost
Such a keeper starts twice.

## Tests
`TestAKeeperThatMissedAChangeOfMembersAndItsReversalStartsAgain` in `keeper/node`, which failed without the fix.
