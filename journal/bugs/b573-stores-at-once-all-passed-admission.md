# B573: stores that came at once all passed admission

Status: partly fixed. Effect: repair.

## How it showed
Found by a model that tested the core, on real processes (P54). A swarm that was full at about 15 MB acknowledged twelve files of 6 MB that were put at once, and then forecast that a storm
would take 4.1 times the deadline. One at a time, the third was refused.

## Cause
Admission added the one offered file to those that were committed as of the keeper's last tick. Tickets that were out counted for nothing.

## Fix
A keeper counts its admitted tickets, and the commits since its last tick (`intake/admission.go`). One operator's must keep the forecast under 0.85 of the deadline, and
all together under 0.9, so that one operator's unused tickets do not shut the others out (P65). A keeper does not know the others' tickets, so it takes each to have as
much under way as it has itself, apart from its largest.

Asking again at the commit would not help: by then the hosts have proved the slots to the client, and keep them. Counting the largest ticket for every keeper too would refuse,
for ever, a file that fits. To close the gap, tickets would have to be written to etcd, which is one more write for each store. That has not been tried.

## Cost
A nearly full swarm takes fewer stores at once, and tells the rest `busy`. An operator that holds tickets and sends nothing keeps from the others what it could have filled with files,
within its quota. With no quota it can keep five eighths of what is left, or nearly all with a few very large files, until the admin revokes it.

## Tests
`keeper`: `TestStoresUnderWayCountAgainstWhatTheSwarmCouldHeal`. `TestLargeFilesAtTwoKeepersAtOnceAreNotBothTakenIfOnlyOneFits` is expected to fail.

## Attacked
By a model that did not write it, on real processes. One operator's slow uploads kept another out of an empty swarm with three keepers. A quota counted once for each keeper
([B650](b650-a-small-quota-kept-other-operators-out.md), fixed), and an operator with no quota can still do it ([B651](b651-unused-tickets-keep-other-operators-out.md), partly fixed).
With B650's fix the first case still holds: the swarm took one of the twelve files, and refused the rest.

## Known issue
Keepers do not know each other's stores that are under way, so a swarm can take up to one file for each keeper more than it could heal in time. That matters only if
one file is a large part of all that the swarm can hold. `status` then warns that a storm would not heal in time; add hosts or links.
