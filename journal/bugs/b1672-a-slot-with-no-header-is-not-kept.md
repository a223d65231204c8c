# B1672: a slot that has lost both its header and its shelf's log can go to the trash with no challenge of a successor

Status: open. Effect: repair.

## How it showed
A model that compared the documents with the promises found it. Only [the list of attacks](../attacks-and-defences.md#limits) admitted it, against P30.

## Cause
Nothing on the shelf names the slot any more, so the host cannot make a challenge for it. It could keep such a shelf instead, as it does when the disk gives errors there. No fix has been tried.

## Tests
Expected failure: `TestASlotIsKeptThoughItsHeaderAndTheLogAreLost` in `host/shelf`.

## Known issue
An honest keeper has had the successor prove every listed slot, and the shelf stays in the trash for at least a day.
