# B902: with no keeper or after a lost catalog, hostile hosts can show versions that a revoked operator's key has signed

Status: limit.

## How it showed
By argument. Keepers commit nothing from a revoked key, so it cannot move a head. But a reader takes any version that the name's owner or a successor has signed,
since revoking a key must not void the name's history, and no clock says when a version was signed.

So a thief who also runs hosts can have its own version taken for the highest, or for `NAME@N`, by a reader with no keeper or by `name resume`. It destroys no version.

## Why it stays
The network's key could sign the number and root at which the old key ends. The same hosts could hide that from a reader who has no keeper.
After a theft and a loss, read the version that the error names before you resume from it.
