# B5121: `rclone move --size-only` into a bucket with no term can leave only a temporary copy

Status: partly fixed. Effect: loss.

## How it showed
A model that tested S3 stored a file for a term, and then ran `rclone move` of the same file through a front with no `--keep`, to keep it for good.
rclone found the same size and MD5, and tried to set the date by a copy, which was refused. It deleted the local file all the same, and exited 0. After the term no copy was left.

## Cause
The front showed a temporary object just like a permanent one, and rclone decides from that alone.

## Fix
A front that has no term for a bucket shows a temporary object there with the ETag of an upload in parts, and without the metadata `mtime` and `md5chksum` (`asShown`). rclone then cannot match the file, and stores it again, for good.
To store the bytes again at the copy would not do: rclone deletes its file even if that copy fails, and sends none if the dates match.

It costs this: such an object has different ETags at fronts with and without the term, and rclone restores it without its date from the latter.

### Under `--checksum`
rclone then goes by the MD5 alone, and takes the size for proof if there is none. If a listing's ETag is no MD5, it sends a HEAD and looks for the metadata `md5chksum`. Every GET replaces what it knew of the object, and a download is checked against that.
So a signed HEAD now has an `md5chksum` that matches nothing, and a GET has none. The value differs each time, so that two such objects do not match each other. It has a fixed start, by which a front drops it from a copy that repeats it.

| option | why not |
|---|---|
| A false ETag in the form of an MD5 | It would differ from the GET's, which clients send back in `If-Match` |
| A false MD5 in the GET too | rclone would delete each download as corrupt |
| An error for the HEAD | It refuses a live object to every signed reader |

It costs this, by rclone's source: `rclone check` without `--download` calls such an object different, `--checksum` downloads it at every run, and rclone's check of a copy of it into a bucket with a term fails.
A copy in several streams to another provider can take the made-up value along.

## What is left
Under `--size-only` rclone compares the sizes in a listing, and asks nothing more.

### Why no fix seems possible
Nobody else has checked this yet.
1. `rclone move --size-only DIR front:b` and `rclone copy --size-only front:b DIR` send the same signed listing, so they get the same answer.
2. If it has the key with its true size, the move deletes the file with no further request.
3. If it lacks the key or is an error, the copy does not get a live object, which breaks P90.
4. If it has another size, it is a wrong answer, and a reader that asks for ranges by that size gets a wrong file.
5. The front could make the object permanent before it lists it, but then a read spends quota and undoes the term that the writer chose.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left.
