# B721: `status` said that files would be lost with the region of hosts that have no label

Status: fixed.

## How it showed
Seen by the model that tested the fix of [B570](b570-crowded-groups-without-a-warning.md), which caused it, and repeated on real processes at 2 of 6. A file was on six machines with no `--region`, and twelve hosts with labels joined.
`status` then said that the file had "6 slots in one region, and would be lost with it". Nothing said that those machines fail together, and no move ends that warning (P48).

## Cause
The empty label was counted like any other.

## Fix
That warning leaves out hosts with no label (`report/crowding.go`). In the same case it no longer came.

## Cost
Hosts with no label that do fail together get no such warning. Placement still takes them for one region, which is the careful guess, so "too few machines or regions" is still shown while they are many.

## Tests
`TestStatusDoesNotSayThatHostsWithNoLabelWouldBeLostTogether` in `keeper/tests/long`.

## Attacked
By a model that did not write it, on real processes at 2 of 6, with a file on six hosts and twelve others joining. With no label, or an empty one, the warning did not come. With one label on all six it still did.
