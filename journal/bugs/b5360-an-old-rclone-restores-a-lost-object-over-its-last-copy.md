# B5360: rclone before 1.63, or with `--inplace`, can destroy the last good copy of a lost object when it copies from the bucket

Status: open. Effect: loss.

## How it showed
The model that worked on [B5125](b5125-rclone-takes-a-lost-object-for-its-file.md) tried the other direction. It spoiled one part of a file in three, and ran Debian 12's rclone 1.60 from the bucket to a folder that had the good file.
The download broke off, rclone removed the file, and exited 5. A model that tested S3 lost a file likewise with 1.73 and `--inplace`.

It takes an object that is partly readable, or large enough for several streams: by its source, rclone truncates a file of 250 MiB or more before it sends any GET. A wholly lost object of 300 kB did no harm.

## Cause
A signed HEAD shows a lost object as different from its file, so that a move sends the file again. rclone then transfers it in either direction. Before 1.63 it writes over the local file, and removes that after an error.
For such an rclone no description is safe: if the object matches, a move deletes the file, and if not, a restore does.
By reading, [a temporary object in a bucket with no term](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md) is downloaded over its file in the same way, but stays readable until it ends.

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
