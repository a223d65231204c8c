# B224: a network that was made by the version at f0f747d cannot be upgraded

Status: open.

## How it showed
Found by a tester of the admin's tools, who wrote none of the code. The runbook's upgrade was tried from f0f747d. The new keepers, hosts and clients all refused their old keys and settings, and exited.
With the old program back, the network was whole again, and no file was lost. That breaks P75. From 6f841ff, the upgrade and the way back both work.

## Cause
The fixes of that time changed the network's ID, the keys' files, the encoding of every message, the slots' headers ([B19](b19-purge-destroyed-a-proved-slot.md)) and the proofs
([B18](b18-small-damage-goes-unseen.md)), on the ground that no archive existed yet. Nothing reads the old forms.

## What was tried
No fix. It would take a second copy of each of those formats, and the old headers and proofs are what B18 and B19 replaced. The runbook now says which versions work together.

## Cost
None.

## Tests
Expected failure: `TestANetworkOfTheFirstVersionCanBeJoined`, in `internal/config`.

## Known issue
This program cannot join or upgrade a network that was made by the version at f0f747d. It refuses the old keys and settings, and changes no shelf. Keep the old network running on the old program,
make a new one, and copy the files with the old `get --list` and the new `put`. Their content IDs stay the same.
