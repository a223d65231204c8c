# B1543: an older copy of the network's folder revoked a keeper with no check

Status: fixed.

## How it showed
A model that tested the admin's tools added and removed a keeper, and revoked it from a copy that was made before. In 7 runs of 7 that succeeded, while the newest folder was refused because a lost catalog could still need the key's labels.

## Cause
The keepers were asked only about keys that were in the copy's own sets.

## Fix
A folder that is out of date, or has ever overruled another, asks about every key that is known neither as an operator's nor as a host's.

## Cost
From such a folder, a key that another copy issued and that has stored nothing cannot be revoked while the keepers wait for hosts or a group is short of slots.

## Tests
`TestAnOlderCopyChecksBeforeItRevokesAKeyThatMayBeAKeepers` in `cli`.
