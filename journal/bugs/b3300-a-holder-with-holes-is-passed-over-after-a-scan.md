# B3300: after a lost catalog, a host that lacks some slots can be replaced before it is told to rebuild them

Status: open. Effect: repair.

## How it showed
In the trace of B3042. The group was endangered during the scan, so the planner chose the holder to fill its hole. The keeper held the order back, since the host had just returned and had yet to show its shelves.
When the scan ended, seven minutes later, the planner went straight to another host.

## Cause
`holderAsked` is set when a move is planned, and stays set if no order is sent. The seat's clock also runs through the scan, so its extra moves are due as that ends.
To clear the flag on every refusal would let a holder that never shows its shelves keep its holes. No fix was tried.

## Tests
`TestAHolderThatGotNoOrderInAScanIsNotPassedOver` in `internal/keeper/repair/planner` is expected to fail. It has a scan of twelve minutes, which is past the ten that a holder has to itself. One of seven did not show the bug in a loss that was new.

## Known issue
After a lost catalog, a host whose shelf lacks some slots can lose that seat without a chance to fill them. No slot is lost.
