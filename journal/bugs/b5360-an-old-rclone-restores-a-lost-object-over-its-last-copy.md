# B5360: rclone before 1.63 destroyed the last good copy of a lost object when it copied from the bucket

Status: fixed.

## How it showed
The model that worked on [B5125](b5125-rclone-takes-a-lost-object-for-its-file.md) tried the other direction. It spoiled one part of a file in three, and ran Debian 12's rclone 1.60 from the bucket to a folder that had the good file.
The download broke off, rclone removed the file, and exited 5.

## Cause
B5125's fix shows a lost object as different from its file, so rclone transfers it, in either direction. Before 1.63 it writes over the local file, and removes that after an error.

## Fix
For such an rclone no description is safe: if the object matches, a move deletes the file, and if not, a restore does. So it gets 409 `ObjectLost` for the object's signed HEAD, and for a signed page that has it. It is known by its `User-Agent`. Debian's and conda-forge's builds give no version there, and count as old unless they send `Amz-Sdk-Invocation-Id`, as rclone does since 1.68.

To fail the GET before its first byte would not do. By its source, rclone truncates a file of 250 MiB or more before it sends any GET.

## Cost
Such an rclone cannot list that folder with its key until the object is stored again or deleted, and sends the file again only with `--no-check-dest`. Without a key it can still list and read, and other clients are not affected.
With `--user-agent` it is not recognised.

## Tests
`TestAnObjectThatHasLostAPartIsListedWithoutItsMD5` in `s3/cmd/holdfast-s3`.
