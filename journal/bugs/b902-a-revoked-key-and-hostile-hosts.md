# B902: hostile hosts can show versions that a revoked operator's key has signed, if its name was lost or resumed

Status: fixed.

## How it showed
By argument. Keepers commit nothing from a revoked key, so it cannot move a head. But a reader takes any version that the name's owner or a successor has signed,
since revoking a key must not void the name's history, and no clock says when a version was signed.

So a thief who also runs hosts can have its own version taken for the highest, or for `NAME@N`, by a reader with no keeper or by `name resume`. It destroys no version.

## Fix
`name resume` refuses to go on from a version whose signer has been revoked, unless the owner names it as `LABEL@N` (`TestAResumeGoesOnFromARevokedKeysVersionOnlyIfItIsNamed`).

Readers now go first by the ancestors of the keepers' head, or of a *checkpoint*, and refuse what the key has signed above its checkpoint (`client/names/revoked.go`).
`operator revoke` first revokes the key, and then signs the number and root of each of its names into the list of revoked keys. A reader that searches the hosts gets that list from any honest one.
Keepers that were not sure of any head, as just after a restart, used to leave every name out, and the command exited 0. It now waits for them, and exits 4 if its time runs out. The key is revoked by then.

That still left the revoked key's commit note to decide any number that no ancestor had, so a thief could fill those that a resume had passed over, or any of a name with no checkpoint.
Now a revoked key's word decides no number. Its version counts only as an ancestor of the keepers' head, of a checkpoint, or of an unrevoked key's version, which a reader with no head searches for.
Any other is in doubt, and is read as `NAME@N.ROOT`. With no keeper, `ls` lists the highest version that is trusted so. If there is none, its error says that a revoked key signed what hosts have, and gives the root.

## What was tried
- To sign the highest number that the keepers have found refused a true version whose hosts were away at the revocation, in three runs of three on fake time. It also vouches for no root.
- To skip a revoked key's versions in the search for the highest hid its successor's: the search asks for numbers ever further apart, and so missed version 39 after 38 revoked ones. It now climbs over them.
- A keeper's receipt beside each commit note would tell versions before the revocation from those after. It is a new format, would not help versions that are stored already, and was not built.

## The promise
P89 was: "An acknowledged `NAME@N` never changes, and can be read with no keeper."
It now adds: "**Scope:** if its key has been revoked, and neither the keepers' head, a checkpoint nor an unrevoked key's version follows from it, it is read as the `NAME@N.ROOT` that the error gives."

## Cost
- True versions that nothing trusted follows from lose their bare numbers ([B2010](b2010-a-revocation-voided-true-versions.md)). That takes a revocation, and a name that needs a resume or was resumed without them. The new key's resume gives its ancestors their numbers back.
- A revoked key's `NAME@N` takes one small read for each version between N and the checkpoint, 64 at a time. `NAME@N.ROOT` takes none.
- While names are `unavailable` for want of witnesses, revoking a key that has names exits 4, and must be run again.
- A network has room for 3,000 checkpoints.
- Each read of `NAME@N` also asks a keeper for the revoked keys.

A reader that reaches only the thief's hosts sees just what it would if the key had not been revoked, so nothing can help it.

## Tests
`TestAVersionThatAKeySignedAfterItsRevocationIsNotRead` in `internal/keeper/tests/names`. Without the fix the thief's version was the highest, and an acknowledged number changed.
`TestAKeeperThatHasJustRestartedLeavesNoNameOutOfARevocation` is there too.
So are `TestSuchAVersionIsNotReadThoughTheNameHasNoCheckpoint`, which was an expected failure, and `TestASuccessorsVersionIsFoundBeyondARevokedKeysWithNoCheckpoint`.
