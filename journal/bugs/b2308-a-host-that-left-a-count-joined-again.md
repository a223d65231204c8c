# B2308: a host that left a `--count` with `--no-wait` joins again under a new key, if its folder is deleted too soon

Status: fixed.

## How it showed
A model that tested the fix of [B2302](b2302-a-count-left-a-killed-host-down.md) found it. One host left, and its folder was deleted. At the next start a new host joined in its place.

## Cause
The only record of the leaving was in the deleted folder, and any missing folder was made anew.

## Fix
Once `host leave` or `host status` has seen that the host is safe to switch off, it puts a note beside the folder, such as `host-2.left`, and `--cancel` removes it. A host that has a note and no key is passed over, also by `host status` and `host leave`, unless its disk is known to be unmounted.
A folder with no note is still made anew, since that is how a failed disk is replaced. Release 0.1.0 wrote no notes.

The note was first written when the leaving began. A second model then had `host leave` exit 0 without a host that still had a shelf, on a linked disk that was not mounted.

At first only `host leave` wrote it, so a script that watched `host status`, as `--no-wait` advises, got none. The cost is that `host status` writes one empty file, or warns that it cannot.

If neither command ran, there was still no note. So the `--count` itself asks the keepers about each host that is leaving, every 10 s and once more before it stops (`keepNotes`). That can delay its stop by 3 s.
And a `--dir` that is a link to the host's folder is followed. A folder that is deleted before anything has called its host safe is, like a failed disk, made anew.

## Tests
`TestAHostThatLeftACountIsNotMadeAgain`, `TestAHostThatLeftACountUnwatchedIsNotMadeAgain` and `TestAHostThatHasYetToLeaveACountIsMissed` in `e2e`.
`TestAHostThatStatusCallsSafeHasLeftItsCount`, `TestAHostThatStaysAfterAllLosesItsNote` and `TestAHostThatIsNamedByALinkGetsItsNote` in `cli`.
