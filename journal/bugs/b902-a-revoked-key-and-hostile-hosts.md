# B902: with no keeper, hostile hosts could show versions that a revoked operator's key had signed

Status: fixed.

## How it showed
By argument. Keepers commit nothing from a revoked key, so it cannot move a head. But a reader takes any version that the name's owner or a successor has signed,
since revoking a key must not void the name's history, and no clock says when a version was signed.

So a thief who also runs hosts can have its own version taken for the highest, or for `NAME@N`, by a reader with no keeper or by `name resume`. It destroys no version.

## Fix
`name resume` refuses to go on from a version whose signer has been revoked, unless the owner names it as `LABEL@N` (`TestAResumeGoesOnFromARevokedKeysVersionOnlyIfItIsNamed`).

Readers now take neither a revoked key's commit note nor its word for a parent. Its version counts only as an ancestor of the keepers' head, or of a *checkpoint* (`client/name_revoked.go`).
`operator revoke` first revokes the key, and then signs the number and root of each of its names into the list of revoked keys. A reader that searches the hosts gets that list from any honest one.

To refuse only the numbers above the checkpoint would be cheaper. But a thief could then fill the numbers that a resume has passed over, or stand in for a version whose hosts are away.

## Cost
- A revoked key's `NAME@N` takes one small read for each version between N and the checkpoint, 64 at a time. `NAME@N.ROOT` takes none.
- It is `ambiguous_version`, with the root to give, if one of those cannot be read, or if there is neither a keeper's head nor a checkpoint. A network has room for 3,000 checkpoints.
- Each read of `NAME@N` also asks a keeper for the revoked keys.

A reader that reaches only the thief's hosts sees just what it would if the key had not been revoked, so nothing can help it.

## Tests
`TestAVersionThatAKeySignedAfterItsRevocationIsNotRead` in `internal/keeper`. Without the fix the thief's version was the highest, and an acknowledged number changed.
