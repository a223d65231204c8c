# B2308: a host that had left a `--count` joined again under a new key

Status: fixed.

## How it showed
A model that tested the fix of [B2302](b2302-a-count-left-a-killed-host-down.md) found it. One host left, and its folder was deleted. At the next start a new host joined in its place.

## Cause
The only record of the leaving was in the deleted folder, and any missing folder was made anew.

## Fix
`host leave` puts a note beside the folder, such as `host-2.left`, and `--cancel` removes it. A host that has a note and no key is passed over, also by `host status` and `host leave`, unless its disk is known to be unmounted.
A folder with no note is still made anew, since that is how a failed disk is replaced. Release 0.1.0 wrote no notes.

## Tests
`TestAHostThatLeftACountIsNotMadeAgain` in `e2e`.
