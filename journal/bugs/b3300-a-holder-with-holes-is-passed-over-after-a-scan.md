# B3300: after a lost catalog, a host that lacks some slots can be replaced before it is told to rebuild them

Status: fixed.

## How it showed
In the trace of B3042. The group was endangered during the scan, so the planner chose the holder to fill its hole. The keeper held the order back, since the host had just returned and had yet to show its shelves.
When the scan ended, seven minutes later, the planner went straight to another host.

## Cause
`holderAsked` is set when a move is planned, and stays set if no order is sent. The seat's clock also runs through the scan, so its extra moves are due as that ends.

## Fix
During a scan the planner is not given a seat's holes until their holder has shown its shelves (`waitsForScan`), so its time does not begin. No other host could take that seat in a scan anyway, and the scan has an end.

## Tests
`TestHolesAreNotPlannedInAScanUntilTheirHolderCanGetAnOrder` in `internal/keeper/repair`. It replaces an expected failure of the planner's, which played the refusal that the keeper no longer makes for holes.
