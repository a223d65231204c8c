# B1815: `invitation revoke` said "Nothing would stop" though the other invited hosts were too full

Status: fixed.

## How it showed
A model that compared the documents with the promises found it. The guide warned that the command did not check the room.

## Cause
It counted hosts, and keepers did not report their free space.

## Fix
Keepers report how many more shelves each host could take. `invitation revoke` and `invitation hosts --close` leave full hosts out of their counts, and say if the invited seats would not fit.

## Cost
A few bytes for each host in a status. The check goes by the mean shelf, and leaves out the room that is kept for repairs, so it can miss a narrow case. Keepers of 0.1.0 report no room.

## Tests
`TestACensusSaysWhenStoresWouldStop` in `app/admin`, and `TestStatusSaysWhichHostsHaveRoom` in `internal/keeper/tests/status`.
