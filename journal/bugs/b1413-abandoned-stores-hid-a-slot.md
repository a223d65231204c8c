# B1413: with no keeper, four abandoned stores hid a whole file

Status: fixed.

## How it showed
A model that tested the clients let `put` time out four times before it succeeded, and then stopped the keeper. No reader could fetch the file, though all 24 hosts had it.

## Cause
A host logs a place before it writes the slot, and names all such places when it is asked. The reader believed only a host's first four.

## Fix
The reader orders the places by how many hosts claim them, and then the latest first. It tries four for each host, then 16, and so on up to 1,024, which bounds what a liar can cost.
Having hosts leave out empty places was not chosen: that takes a seek for each slot of a long list.

## Tests
`TestPlacesOfAbandonedStoresHideNoSlot` in `client` puts up to 200 empty places before the real one. It fails without the fix.
