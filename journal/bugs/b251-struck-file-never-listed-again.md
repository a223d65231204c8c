# B251: a file that was struck out was not listed again when its revoked hosts returned

Status: fixed.

## How it showed
Found by a model that tested recovery and the trash, and wrote none of that code. On real processes, three of a file's four hosts were off. The admin revoked them, as the runbook says of hosts that hold up `purge --absent`, and struck the file out.
They came back, and nothing proved or repaired the file, with no warning. If `purge` had run meanwhile it had freed the fourth slot, and with one host back the file was `not_found`. Without the strike it was whole again.

## Cause
Only inventories listed files, and a revoked host has none. And the slots that were left looked like those of an abandoned store.

## Fix
The unlisted slots of a group from which files were struck out count as lost history: `purge` spares them, `status` warns of them, and a file that k shelves prove is repaired in full.
A revoked host's shelves of such a group are challenged once a period, together with the group's other shelves (`relistStruck` in `recovery/spares.go`).

## Cost
`status` goes on warning of a file that is truly lost while any slot of it is left, and those slots cannot be purged. Nor can an abandoned store in that group.
k revoked hosts with old labels can still add what they prove to such a group.

## Tests
`TestAFileThatWasStruckOutIsRepairedWhenItsRevokedHostsReturn` in `keeper/tests/keys`.

## Attacked
By a model that wrote none of the fix, on real processes. A file whose slots came back in the trash, of revoked hosts or others, was not listed again: [B281](b281-struck-out-and-in-the-trash.md).
