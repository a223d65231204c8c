# B1690: hosts that only cannot call each other are dismissed for a day, up to all of them

Status: fixed.

## How it showed
A model that tested the fix of [B172](b172-a-host-serves-only-keepers.md) found it on real processes. It blocked calls between hosts for two deadlines, while keepers and clients reached them all.
Eight hosts of eight were dismissed, and stores still failed after the cut was mended. No release has the bug.

## Cause
A read counted as withheld if over n−k of the group's other hosts could not make it, even if they could read from nobody.

## Fix
Once that many have failed, each tries the same stripe at four other hosts of the group, drawn at random. Its failure counts only if one of them serves it (`audit/probers.go`).
With one such host, two withholders would often cover for each other. With all of them, a check would make about n² reads.

## Cost
Up to 4(n−1) more short reads each time over n−k witnesses fail. While no host can read from any other, a withholder keeps its seats too.
An honest host is still dismissed if over n−k of its group can read from others and not from it, since that is what B172 looks like.

## Tests
`TestHostsThatOnlyCannotReadFromEachOtherLoseNothing` in `internal/keeper/tests/repair`, with reads that are refused and reads that hang. Both fail without the fix.
On real processes, with eight hosts, stores and reads now work through both kinds of cut, and B172's file still stays readable.
