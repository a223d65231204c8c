# B1522: while one of their hosts is down, `put --name` sends and charges unchanged files again

Status: open. Effect: requests.

## How it showed
A model that tested the clients ran the same `put --name` twice, with one host off. The second run made a version, and took quota for good (P26, P110, P175). Another saw the same with files that are too large to pack.

## Cause
A file counts as stored only if all n of its slots are proved.

## Fix
None yet. To accept a pack that can still be read was tried, and undone: a model then had a file acknowledged with only k slots left (P1).
The store would have to send just the missing slots, or wait for their repair.

## Tests
`TestUnchangedFilesAreNotSentAgainForOneAbsentHost` in `internal/keeper` is expected to fail.

## Known issue
Nothing is lost. To spare the quota, run a repeated `put` when `status` shows no lost slots or silent hosts.
