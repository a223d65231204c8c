# B5121: `rclone move` with `--checksum`, `--update` or some other flags into a bucket with no term can leave only a temporary copy

Status: open. Effect: loss.

## How it showed
A model that tested S3 stored a file for a term, and then ran `rclone move` of the same file through a front with no `--keep`, to keep it for good.
rclone found the same size and MD5, and tried to set the date by a copy, which was refused. It deleted the local file all the same, and exited 0. After the term no copy was left.

## Cause
The front showed a temporary object just like a permanent one, and rclone decides from that alone.

## What is mended: a move with no flag
A front that has no term for a bucket shows a temporary object there with the ETag of an upload in parts, and without the metadata `mtime` and `md5chksum` (`asShown`). rclone then cannot match the file, and stores it again, for good.
To store the bytes again at the copy would not do: rclone deletes its file even if that copy fails, and sends none if the dates match.

It costs this: such an object has different ETags at fronts with and without the term, and rclone restores it without its date from the latter.
A file that was restored so [still matches](b5590-a-restored-file-was-moved-back-and-lost.md).

## What is left
With any of these flags, rclone stores nothing, deletes the file and exits 0. Models that tested the clients and S3 found the last three.

| flag | why |
|---|---|
| `--checksum`, `--size-only` | With no MD5, it compares only sizes |
| `--update` | With no `mtime` it goes by `Last-Modified`, so the object is newer than its file |
| `--refresh-times` | It only tries to set the date |
| `--use-server-modtime` | It goes by the listing's date, which a restored file has, and sends no HEAD: 20 of 20 files, with 1.60 and 1.73 |

In a bucket with a term, a move can [keep an object's old end](b5593-a-moved-file-kept-its-old-term.md).
A false `mtime` mended `--update` for most files, but [destroyed sound data](b5700-false-dates-made-rclone-destroy-sound-data.md), and was undone.

## A fix that was undone: a made-up MD5
If a listing's ETag is no MD5, `--checksum` sends a HEAD and looks for the metadata `md5chksum`. So a signed HEAD was given a random one, and a GET none, since a download is checked against what its GET said. `move --checksum` then stored the file for good.
We expected only that `rclone check` would complain. But rclone believes the value wherever it goes. A model that tested S3 found the following, each with the earlier front as its control. The first two need no fault.

| rclone | command | what it destroyed |
|---|---|---|
| 1.60, 1.73 | `copy` of such an object to a bucket with a term, no flags | The copy succeeded. rclone compared the made-up MD5 with the copy's true one, said "corrupted on transfer" and deleted the destination key, even one that had held a good copy before: 4 of 4 |
| 1.73 | `copy` of 260 MiB to another provider, no flags | It exited 0 and stored the made-up MD5 there. Every restore from there then failed as corrupt and removed its download, though the bytes were sound |
| 1.60 | `copy --checksum` to a folder that had the file | The sound object was downloaded over the good file at every run. With the front killed meanwhile, the file was left with 0 bytes |

Also `rclone md5sum` printed a false MD5, and `copy --checksum` over an equal permanent object failed for ever. That was worse than the bug. The code is in [the patch](../unmerged/b5121-b5125-b5360-attempt.patch), and the same scripts show none of it now.

## What else could be done
A second model checked this with rclone 1.60, 1.63 and 1.73. `move --size-only` to a bucket and `copy --size-only` from it send the same requests, so they get the same listing. If that has the key with its true size, the move deletes the file and asks nothing more.

| option | why not |
|---|---|
| Leave the key out | It breaks P90, and a sync from the bucket deletes the local file |
| Fail the page | P91 allows that, but rclone then does not work (P195). [B5360](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md) shows what such a refusal did |
| List another size | It is a wrong answer. With size 0, tried through a proxy, the move stored the file for good and `copy`, `cat` and `cat --offset` were right, but `cat --tail 50` gave the whole file |
| A false MD5 in the ETag or the GET | rclone would delete each download as corrupt |
| Make the object permanent when it is listed | A read would spend quota, and undo the term that the writer chose |
| Record the term with the bucket, or give readers a key of their own | Either should escape the argument, but is a new feature. Neither was tried |

## Proposed as a limit, for `--checksum` and `--size-only`
In rclone's source (`equal` and `pairChecker`, 1.60 to 1.76), a move deletes a file whenever `equal` is true, and no error on the way stops that. Under `--size-only` it is true as soon as the listed size is the file's.
Under `--checksum` it is false only for an MD5 that differs, or a HEAD that fails. The first is the made-up MD5, and the second [empties folders](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md#a-fix-that-was-undone-409-for-an-old-rclone).
The one step in which a move and a restore differ is setting the date, and neither flag reaches it. The class GLACIER would mend `--refresh-times` there, but 1.73 gives a source's class to its copy at another provider.
A restore sends the same requests, so every answer that makes the move safe is a wrong answer or a refusal to a reader of a sound object.
For the flags that go by dates there is no such argument: we know only that a false date does harm.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left.
