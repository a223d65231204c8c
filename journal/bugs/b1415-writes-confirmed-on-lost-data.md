# B1415: writes were confirmed on top of lost data

Status: fixed.

## How it showed
A model that tested names destroyed over n−k hosts of a name's listing. `put --name --remove` then deleted a new file that `get --name` could not reach. An S3 copy of a lost object replaced a sound key.

## Cause
A version points at the listing's tree, and a copy at its source's bytes, without reading them.

## Fix
Before each version, `put --name` reads all of the listing that a restore of each new path would. That costs one call to a keeper for each version, and those nodes.

## Tests
`TestNoFileIsRemovedIntoANameWhoseListingIsLost` in `internal/keeper/tests/names` fails without the fix.

## In the S3 front
`Name.Apply` has the hosts prove any content that its client did not upload, so a copy of a lost object gets 503. A copy now waits for those proofs: `TestInterruptedWrites`.
