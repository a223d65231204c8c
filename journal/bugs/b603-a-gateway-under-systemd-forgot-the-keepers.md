# B603: under its systemd unit, a gateway forgot the keepers at each restart

Status: fixed.

## How it showed
Found by a tester of the operator's tools, on real processes, with the config's folder mounted read-only as the unit has it. A network grew from one keeper to three. With the first keeper down, the gateway served files
until it was restarted, and then answered 503 for all of them (P28).

## Cause
A client saves the keepers that it hears of beside its config. The unit had the config in `/etc`, which it makes read-only.

## Fix
The unit gives the gateway a state directory, and names the config by a link in it.

## Cost
A unit that is already installed must be copied again. Any other client whose config is in a read-only folder still remembers nothing from one run to the next.

## Tests
`TestAUnitGivesItsNodeAFolderThatItCanWriteTo` in `e2e` reads the units, and fails without the fix. The tester's case, with the link made by hand, now serves the file after the restart. Nothing runs the units under systemd.

## Attacked
A tester who did not write it read the unit and the code: the saved keepers go beside the link, and those of another network are ignored. It was not run under systemd.
