# B2010: `operator revoke` made true versions unreadable by their numbers

Status: fixed.

## How it showed
A model that tested the fix of [B902](b902-a-revoked-key-and-hostile-hosts.md) found it on real processes (P89, P98): after a lost or restored catalog, beside old keepers, from an old folder, and after a resume from an earlier version.

## Cause
That fix took a revoked key's version only as an ancestor of a checkpoint, and signed one for any head, however old.

## Fix
Only a head that is surely the latest gets a checkpoint, which binds only the key that it names. Where ancestors did not reach, the commit note decided again, which reopened a part of B902.
The fix of that takes this last step back: such a version is refused as in doubt, and is read by the root that the error gives, until the new key resumes the name from it. P89 has that scope.

## Tests
`TestARevocationAfterARestoreVoidsNoVersion` in `internal/keeper/tests/names`. It demanded the bare numbers at once. It now demands each version by its root, and by its number after the resume, with and without a keeper.
