# B252: `purge --absent` struck out a file that was being read from revoked hosts

Status: fixed.

## How it showed
Found by a model that tested recovery and the trash, and wrote none of that code. On real processes, three of a file's four hosts were revoked and went on running, and no other host had room yet.
`get` gave the file. `purge --absent` struck it out, and `get` then said `not_found`, in two runs of two.

## Cause
The transport sends no challenge to a revoked key. That was taken for silence, and a revoked host's silence counts as having no slot.

## Fix
A challenge that only asks what exists goes to a revoked host too (`Passed` in `audit/challenge`).

## Cost
To revoke a thief's hosts no longer makes junk absent while they go on proving it.

## Tests
`TestAFileThatRevokedHostsProveIsNotStruckOut` in `keeper/tests/keys`.

## Attacked
By a model that wrote none of the fix, on real processes. Four hosts were killed and revoked just as they took over 30 files, while `purge --absent --yes` ran again and again. The shelves that had just gone to the trash counted, nothing was struck out, and all were repaired.
