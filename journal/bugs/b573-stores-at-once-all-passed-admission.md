# B573: stores that came at once all passed admission

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes (P54). A swarm that was full at about 15 MB acknowledged twelve files of 6 MB that were put at once, and then forecast that a storm
would take 4.1 times the deadline. One at a time, the third was refused.

## Cause
Admission added the one offered file to those that were committed as of the keeper's last tick. Tickets that were out counted for nothing.

## Fix
Stores are admitted against one count for all keepers, after the upload and before any proof: see [a ticket reserves nothing](../a-ticket-reserves-nothing.md).

The first fix had each keeper count its own tickets, and take the others to have as many, apart from the largest. A swarm could still take one file too many for each keeper.

## Cost
In a nearly full swarm a store takes one more round trip, and its upload is wasted if it is then refused.

## Tests
`keeper`: `TestLargeFilesAtTwoKeepersAtOnceAreNotBothTakenIfOnlyOneFits` and `TestClientsThatStoreAtOnceLeaveOnlyWhatFits` fail without the fix.

## The first fix, attacked
By a model that did not write it, on real processes. One operator's slow uploads kept another out of an empty swarm with three keepers. A quota counted once for each keeper
([B650](b650-a-small-quota-kept-other-operators-out.md), fixed), and an operator with no quota could still do it ([B651](b651-unused-tickets-keep-other-operators-out.md)).
With B650's fix the first case still holds: the swarm took one of the twelve files, and refused the rest.
