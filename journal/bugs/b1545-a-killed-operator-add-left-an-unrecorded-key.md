# B1545: a killed `operator add` could not be run again, and left a key with no record

Status: fixed.

## How it showed
A model that tested the admin's tools killed it between its two writes, twice. The next run exited 2, and the key could not be revoked by name. A killed `invitation add` was refused too.

## Cause
Each took its own leftovers for an earlier key or invitation of that name.

## Fix
`operator add` first notes the new key's ID, and a second run with the same arguments records a config that has that key. `invitation add` succeeds if it has just finished the files of the same one.
Recording the key in full first was not chosen, since a second run would then leave two keys of one name.

## Tests
`TestAddingAKeyOrInvitationCanBeRunAgainIfItWasCutOff` in `cli`.
