# B902: with no keeper, hostile hosts can show versions that a revoked operator's key has signed

Status: partly fixed. Effect: wrong answer.

## How it showed
By argument. Keepers commit nothing from a revoked key, so it cannot move a head. But a reader takes any version that the name's owner or a successor has signed,
since revoking a key must not void the name's history, and no clock says when a version was signed.

So a thief who also runs hosts can have its own version taken for the highest, or for `NAME@N`, by a reader with no keeper or by `name resume`. It destroys no version.

## Fix
`name resume` refuses to go on from a version whose signer has been revoked, unless the owner names it as `LABEL@N` (`TestAResumeGoesOnFromARevokedKeysVersionOnlyIfItIsNamed`).

## What is left
A reader still takes such a version for `NAME@N`, or for the highest. The network's key could sign the number and root at which the old key ends, and hosts could show readers that. It was not built.
`TestAVersionThatAKeySignedAfterItsRevocationIsNotRead` in `internal/keeper` is the expected failure.

## Known issue
A thief who has an operator's revoked key, and runs hosts, can have its own version of a name read while no keeper answers, or after a lost catalog. It destroys no version.
