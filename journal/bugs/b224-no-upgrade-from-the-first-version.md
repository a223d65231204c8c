# B224: a network that was made by the version at f0f747d cannot be upgraded

Status: no bug.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. The runbook's upgrade was tried from f0f747d. The new keepers, hosts and clients all refused their old keys and settings, and exited.
With the old program back, the network was whole again, and no file was lost. That breaks P75. From 6f841ff, the upgrade and the way back both work.

## Cause
The fixes of that time changed the network's ID, the keys' files, the encoding of every message, the slots' headers ([B19](b19-purge-destroyed-a-proved-slot.md)) and the proofs
([B18](b18-small-damage-goes-unseen.md)), on the ground that no archive existed yet. Nothing reads the old forms.

## What was tried
No fix was built, because none is both small and safe.
- **Reading the old invitation and keys** would pass the test below, and mend nothing. A network's ID is now the hash of two keys, and an old network has only one. Every signed statement names the network,
  so the old certificates, sets and labels would not hold, and a new node could not talk to an old one.
- **An upgrade of one node at a time**, which is what P75 promises, takes a second copy of every message, proof and header. A new host would have to believe headers with no tag. Those are what let a purge
  destroy a proved slot (B19), and it cannot tell afterwards which old header was forged. So this would trade a refusal that loses nothing for a way to lose data.
- **A converter that runs with the network stopped** would be a new tool, and would not keep P75 either. It would have to prove each slot against its root and sign everything anew, which is what copying the files does with code that is tested.

The runbook says which versions work together. An old invitation was at first called "damaged or cut short". One whose checksum is right and that cannot be decoded is now said to be of another version.

## Why it is no bug
f0f747d was never released. P75 covers what a release stored, and the first is 0f04413, which came later. The refusal changes no shelf.
Whoever has such a network can copy its files to a new one with the old `get --list` and the new `put`. Their content IDs stay the same.

## Cost
None.

## Tests
`TestAnInvitationFromBeforeTheFirstReleaseIsRefusedWithItsReason`, in `internal/config`.
