# B2010: `operator revoke` made true versions unreadable by their numbers

Status: fixed.

## How it showed
A model that tested the fix of [B902](b902-a-revoked-key-and-hostile-hosts.md) found it on real processes (P89, P98): after a lost or restored catalog, beside old keepers, from an old folder, and after a resume from an earlier version.

## Cause
That fix took a revoked key's version only as an ancestor of a checkpoint, and signed one for any head, however old.

## Fix
Only a head that is surely the latest gets a checkpoint, which binds only the key that it names. Where ancestors do not reach, the commit note decides again. That reopens a part of B902, which needs a thief with hosts.

## Tests
`TestARevocationAfterARestoreVoidsNoVersion` in `internal/keeper`.
