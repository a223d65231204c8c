# B603: under its systemd unit, a gateway forgot the keepers at each restart

Status: fixed.

## How it showed
Found by a model that tested the operator's tools, on real processes, with the config's folder mounted read-only as the unit has it. A network grew from one keeper to three. With the first keeper down, the gateway served files
until it was restarted, and then answered 503 for all of them (P28).

## Cause
A client saves the keepers that it hears of beside its config. The unit had the config in `/etc`, which it makes read-only.

## Fix
The unit gives the gateway a state directory, and names the config by a link in it.

## Cost
A unit that is already installed must be copied again. Any other client whose config is in a read-only folder still remembers nothing from one run to the next.

## Tests
`TestAUnitGivesItsNodeAFolderThatItCanWriteTo` in `e2e` reads the units, and fails without the fix. The model's case, with the link made by hand, now serves the file after the restart. No test runs the units under systemd.

## Attacked
A model that did not write it read the unit and the code: the saved keepers go beside the link, and those of another network are ignored. It was not run under systemd.

A model that tested the operator's tools then ran it under systemd 252. The network grew from one keeper to three, the gateway served one request, the first keeper was stopped, and the gateway was restarted. It served 8 files of 8, and answered 503 once its saved keepers were deleted.
In a run with no request between the change and the restart it saved nothing, and answered 503 until the first keeper was back. A gateway hears of keepers only when it asks one something, so an idle one is like the unused config that the keepers' guide warns of.
