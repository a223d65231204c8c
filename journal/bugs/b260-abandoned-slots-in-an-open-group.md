# B260: the slots of a vanished client stayed for hours beside a trickle of stores

Status: fixed.

## How it showed
Found by a model that tested the stores, and wrote none of the code, on real processes. Six small files were stored over a grace apart, and a client was then killed with three of its four slots sent.
Three deadlines later the slots were still on the hosts, and `status` did not count them (P44). It showed in two runs of two. Without the first five files they were freed in under two graces.

## Cause
Only a seal frees a slot that was never proved, or has a proved one charged for. Since B39's fix an idle shared group can stay open for six hours. A steady trickle could always keep one open for a day.

## Fix
A shared group takes no more files half a deadline after a ticket in it first ended without its commit (`intake/group.go`). It is sealed once its other tickets have ended.

## Cost
Where small stores are abandoned all the time, each open shared group lasts half a deadline, so a keeper with one makes up to 96 groups a day.

## Tests
`TestTheSlotsOfAVanishedClientAreFreedBesideATrickle` in `internal/keeper/tests/store`, for both kinds of trickle.

## Attacked
A model that wrote none of the fix killed three clients with half of their slots sent, beside a trickle of stores, on real processes. A host kept restarting after one, and the keeper was restarted after another. The slots were freed within 21 s each time, at a deadline of 30 s.
