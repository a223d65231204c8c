# B2162: `host leave` waited six hours on a revoked host

Status: fixed.

## How it showed
A model that tested the operator's tools noted it, and it repeated on real processes (P234).

## Cause
Keepers refuse a revoked key, and the command took that for a passing failure.

## Fix
It fails at once, and says to ask the admin. It does not call the host safe to switch off, since a revoked host is still read from.

## Tests
`TestALeaveThatTheKeepersRefuseToHearOfIsNotWaitedFor` in `app/volunteer`.
