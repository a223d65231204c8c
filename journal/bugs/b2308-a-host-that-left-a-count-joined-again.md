# B2308: a host that left a `--count` with `--no-wait`, and whose folder is deleted, joins again under a new key

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the fix of [B2302](b2302-a-count-left-a-killed-host-down.md) found it. One host left, and its folder was deleted. At the next start a new host joined in its place.

## Cause
The only record of the leaving was in the deleted folder, and any missing folder was made anew.

## Fix
Once `host leave` has seen that the host is safe to switch off, it puts a note beside the folder, such as `host-2.left`, and `--cancel` removes it. A host that has a note and no key is passed over, also by `host status` and `host leave`, unless its disk is known to be unmounted.
A folder with no note is still made anew, since that is how a failed disk is replaced. Release 0.1.0 wrote no notes.

The note was first written when the leaving began. A second model then had `host leave` exit 0 without a host that still had a shelf, on a linked disk that was not mounted.

## What is left
With `--no-wait` no note is written. Run `host leave` again before deleting the folder.

## Tests
`TestAHostThatLeftACountIsNotMadeAgain` in `e2e`. The end of `TestAHostThatHasYetToLeaveACountIsMissed` is expected to fail.
