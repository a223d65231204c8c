# B2308: a host that left a `--count` with `--no-wait` joins again under a new key, if its folder is deleted too soon

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the fix of [B2302](b2302-a-count-left-a-killed-host-down.md) found it. One host left, and its folder was deleted. At the next start a new host joined in its place.

## Cause
The only record of the leaving was in the deleted folder, and any missing folder was made anew.

## Fix
Once `host leave` or `host status` has seen that the host is safe to switch off, it puts a note beside the folder, such as `host-2.left`, and `--cancel` removes it. A host that has a note and no key is passed over, also by `host status` and `host leave`, unless its disk is known to be unmounted.
A folder with no note is still made anew, since that is how a failed disk is replaced. Release 0.1.0 wrote no notes.

The note was first written when the leaving began. A second model then had `host leave` exit 0 without a host that still had a shelf, on a linked disk that was not mounted.

At first only `host leave` wrote it, so a script that watched `host status`, as `--no-wait` advises, got none. The cost is that `host status` writes one empty file, or warns that it cannot.

## What is left
No note is written if neither command runs once the host is safe. Run one before deleting the folder, since nothing else says that its shelves have moved.
A host does not learn that by itself. The `--count` would have to keep asking the keepers for each host that is leaving, which was not built.

Nor is a note written if `--dir` is a link to the host's folder from elsewhere, as a model that tested the fix saw on real processes. By reading, `--cancel` then removes none either. Name the count's folder, or the host's within it.

## Tests
`TestAHostThatLeftACountIsNotMadeAgain` and `TestAHostThatHasYetToLeaveACountIsMissed` in `e2e`, and `TestAHostThatStatusCallsSafeHasLeftItsCount` and `TestAHostThatStaysAfterAllLosesItsNote` in `cli`.
Expected failure: `TestAHostThatLeftACountUnwatchedIsNotMadeAgain`. The one that it replaces had no keeper, so its host was never safe, and no sound fix would have passed it.
`TestAHostThatIsNamedByALinkGetsItsNote` in `cli` is expected to fail too.
