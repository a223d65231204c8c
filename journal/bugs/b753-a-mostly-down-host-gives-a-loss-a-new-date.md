# B753: a slot that is rebuilt on a mostly-down host gets a new date, so `status` warns late

Status: fixed.

## How it showed
Found by the simulator: seed 101279 at 6c635dc, traced by a developer who wrote none of the code at fault. A lost slot was rebuilt and proved on a host in the second of its brief returns.
That host was down again within seconds. When the first loss was 29 minutes old, `status` did not warn of its age. It did count the slot as lost, and had other warnings.
Seed 50786 at 2e387c5 shows the same with a host that was not yet known to be mostly down, since the catalog had been full.

## Cause
A group that is down to k slots takes any disk, even that of a host that is mostly down ([B273](b273-repair-onto-a-host-that-is-mostly-down.md)).
The move ends the seat's fault, and its date with it. The loss is then dated from the new holder's first silence, which was six minutes later in the seed.

## Fix
If a lost seat goes to a host that has downtime, the group's record keeps the date of the loss (`seats.KeepDate`). That date stands if the host is silent or gone again before it has worked that downtime off.
To refuse such a host the seat would cost a file at k slots a copy.

## Cost
About 30 bytes in the record, until the seat next moves. A host whose downtime the catalog has refused to save still gives the loss a new date.

## Tests
`TestASlotThatIsRebuiltOnAMostlyDownHostKeepsTheDateOfItsLoss` in `internal/keeper/tests/members`.
