# B5700: false dates made rclone delete or overwrite sound data

Status: fixed.

## How it showed
A model that tested S3 found it on real processes, in the attempts at [B5360](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md), [B5590](b5590-a-restored-file-was-moved-back-and-lost.md), [B5593](b5593-a-moved-file-kept-its-old-term.md) and [B5594](b5594-a-lost-object-passed-for-sound-while-keepers-restarted.md). No release had them.
They gave rclone's signed HEAD an `mtime` that was 3 to 60 s early and another each time, or 1980 for an object with none, such as any from aws-cli. That was done if the object was lost,
unavailable, temporary in a bucket with no term, or past half of its term. The earlier front does none of what follows, except that it too fails the sixth row (B5593).

| the object | rclone | what happened |
|---|---|---|
| permanent, seconds old, two hosts off for a moment | `delete --min-age 30d` | 12 of 12 were deleted |
| sound, and past half of its term or at a front with no term | `delete --min-age 30d` | It was deleted |
| sound, 9 MiB from aws-cli, past half of its term | `move --update` to a folder with last week's file | It was deleted and not downloaded |
| the same | `copy --update`, either way | Last week's file overwrote it, or was not replaced |
| permanent, two hosts off | `sync` to an up-to-date mirror, by 1.60 or with `--inplace` | The good local file was cut to 0 bytes, or removed |
| sound, past half of its term | `sync` to a folder, then `move --update` back | The false date was written to the files, and 17 of 36 were deleted with no new term |
| the same | `copy --immutable`, `bisync` | Both failed on unchanged files |

## Cause
The dates were chosen for one comparison, that of a plain move. rclone also uses a date for filters, for `--update` in both directions, and to decide on a download in place, and it writes it to files.
We had made the same mistake with [a made-up MD5](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md#a-fix-that-was-undone-a-made-up-md5).

## Fix
The attempts are undone, and are in [a patch](../unmerged/b5700-attempt.patch). A HEAD has an object's true `mtime` or none, and no class `GLACIER`.
We did not keep the date for lost objects alone. It saved some files there, but [lost others](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md#a-fix-that-was-undone-a-true-md5-a-false-date-and-the-class-glacier), and an object that is called lost is sound again once its hosts are back.

## Cost
B5360, B5590 and B5594 are open, and so is part of B5593. Each needs a lost or temporary object and a local file with the same bytes, where this took any object and a passing outage.

## Tests
`wantNoFalseDate` in `s3/cmd/holdfast-s3` is called for an object in each of the four states.
