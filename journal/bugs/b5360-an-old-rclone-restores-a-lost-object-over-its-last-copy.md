# B5360: rclone before 1.63, or with `--inplace`, can destroy the last good copy of a lost object when it copies from the bucket

Status: open. Effect: loss.

## How it showed
The model that worked on [B5125](b5125-rclone-takes-a-lost-object-for-its-file.md) tried the other direction. It spoiled one part of a file in three, and ran Debian 12's rclone 1.60 from the bucket to a folder that had the good file.
The download broke off, rclone removed the file, and exited 5. A model that tested S3 lost a file likewise with 1.73 and `--inplace`.

It takes an object that is partly readable, or large enough for several streams: by its source, rclone truncates a file of 250 MiB or more before it sends any GET. A wholly lost object of 300 kB did no harm.

## Cause
A signed HEAD shows a lost object as different from its file, so that a move sends the file again. rclone then transfers it in either direction. Before 1.63 it writes over the local file, and removes that after an error.
By reading, [a temporary object in a bucket with no term](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md) is downloaded over its file in the same way, but stays readable until it ends.

## A fix that was undone: a true MD5, a false date and the class GLACIER
We had thought that no description is safe both ways. But if the MD5s match and the dates do not, rclone only sets the destination's date, and there the two directions differ. On a file that works, and nothing is downloaded.
On an object of the class GLACIER rclone knows that it cannot, and sends the file again. So rclone's signed HEAD of a lost object was given that class and a date that no file has, and before 1.68 the true MD5.

On real processes, with every slot overwritten, and the cutoff for several streams lowered to stand for a large file. "Lost" means that no copy was left:

| command | 1.60 without it | 1.60 with it | 1.73 without it | 1.73 with it |
|---|---|---|---|---|
| `copy` from the bucket over the good file, uploaded whole or in parts | lost | kept | kept | kept |
| the same, and then `move` | lost | stored | stored | stored |
| `move`, `moveto` | stored | stored | stored | stored |
| `move` with `--update`, `--use-server-modtime` or `--refresh-times` | lost | stored | lost | stored |
| `move --no-update-modtime` | stored | **lost** | stored | stored |
| `move --checksum` | lost | lost | lost | lost |

The row in bold was a new loss. That flag skips the step in which the directions differ, so it and a plain restore cannot both be safe.
A model that tested S3 then showed that the restore wrote the false date to the good file, and that a later `move --update` by 1.60 left no copy: 3 of 3. Given to other objects, the date [destroyed sound data](b5700-false-dates-made-rclone-destroy-sound-data.md).
The code is in [the patch](../unmerged/b5700-attempt.patch). For lost objects alone it would be a trade of one loss for another, and it cannot mend these:
- `--inplace` from 1.68 on. Its requests are those of `move --no-update-modtime`, so one of the two loses.
- An object of which no MD5 is known, such as one that aws-cli sent in parts, or one behind rclone's `crypt`. rclone then decides by the date alone, the same way in both directions.

## A fix that was undone: 409 for an old rclone
It got 409 `ObjectLost` for the object's signed HEAD, and for a signed page that had it. It was known by its `User-Agent`, and, as Debian's and conda-forge's builds give no version there, by having no `Amz-Sdk-Invocation-Id`.
A model that tested S3 found the following with rclone 1.60 and 1.63, each with the earlier front as its control.
- **`rclone sync front:b/d/state.tar DIR` deleted everything in `DIR` and exited 0**: the last good `state.tar`, and files that had never been uploaded. rclone takes a path whose HEAD fails for a folder, and the listing of `d/state.tar/` had no lost row, so it was 200 and empty.
  It took no damage: three hosts of ten were stopped until `stat` said lost, and the object was readable once they were back.
- For the same reason `copy`, `copyto`, `cat` and `delete` of the object did nothing, and exited 0.
- One lost object kept rclone from every sound one beside it, even with `--exclude`, and from storing new files there. `restic check` through rclone retried until it was stopped.
- conda-forge's 1.63.1 was refused, and told to use 1.63 or later.
- It did not cover `--inplace` in a later rclone.

The bug takes one file and says so, so the fix was worse. The code is in [the patch](../unmerged/b5121-b5125-b5360-attempt.patch), and the same scripts show none of this now.
[B5361](b5361-rclone-takes-an-object-for-an-empty-folder.md)'s fix would stop the first of these, but not the refusal of sound objects.

## Tests
`testCopyOfLostObject` in `s3/cmd/holdfast-s3` has an expected failure. It checks the answers that lead rclone there, and does not run rclone.
