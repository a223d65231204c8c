# B902: hostile hosts can show versions that a revoked operator's key has signed, if its name was lost or resumed

Status: partly fixed. Effect: wrong answer.

## How it showed
By argument. Keepers commit nothing from a revoked key, so it cannot move a head. But a reader takes any version that the name's owner or a successor has signed,
since revoking a key must not void the name's history, and no clock says when a version was signed.

So a thief who also runs hosts can have its own version taken for the highest, or for `NAME@N`, by a reader with no keeper or by `name resume`. It destroys no version.

## Fix
`name resume` refuses to go on from a version whose signer has been revoked, unless the owner names it as `LABEL@N` (`TestAResumeGoesOnFromARevokedKeysVersionOnlyIfItIsNamed`).

Readers now go first by the ancestors of the keepers' head, or of a *checkpoint*, and refuse what the key has signed above its checkpoint (`client/name_revoked.go`).
`operator revoke` first revokes the key, and then signs the number and root of each of its names into the list of revoked keys. A reader that searches the hosts gets that list from any honest one.
Keepers that were not sure of any head, as just after a restart, used to leave every name out, and the command exited 0. It now waits for them, and exits 4 if its time runs out. The key is revoked by then.

## What is left
Where no ancestor has a number, a reader still takes the revoked key's commit note. A thief can so fill the numbers that a resume has passed over, or any of a name that has no checkpoint.
A name gets none if it needs a resume, or the keepers ran release 0.1.0: run `operator revoke` again once it is resumed, or they are upgraded.
To take no such word at all was tried, and made true versions unreadable ([B2010](b2010-a-revocation-voided-true-versions.md)).
To sign the highest number that the keepers have found was tried too. A true version whose hosts were away at the revocation was then refused by its number, in three runs of three on fake time, which breaks P89.
Without a checkpoint, the shelves of an open group look the same whether a version came before the revocation or after. To tell needs a keeper's receipt beside each commit note, which has not been built.
A note has a fixed size on the shelf, so that is a new format. Nor would it help a key that has written before it, whose true versions have no receipt either.

## Cost
- A revoked key's `NAME@N` takes one small read for each version between N and the checkpoint, 64 at a time. `NAME@N.ROOT` takes none.
- While names are `unavailable` for want of witnesses, revoking a key that has names exits 4, and must be run again.
- A network has room for 3,000 checkpoints.
- Each read of `NAME@N` also asks a keeper for the revoked keys.

A reader that reaches only the thief's hosts sees just what it would if the key had not been revoked, so nothing can help it.

## Tests
`TestAVersionThatAKeySignedAfterItsRevocationIsNotRead` in `internal/keeper`. Without the fix the thief's version was the highest, and an acknowledged number changed.
`TestAKeeperThatHasJustRestartedLeavesNoNameOutOfARevocation` is there too.
`TestSuchAVersionIsNotReadThoughTheNameHasNoCheckpoint` is expected to fail.
