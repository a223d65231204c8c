# B5361: `rclone sync` from a key that is both an object and a folder can delete local files, if its HEAD fails

Status: partly fixed. Effect: loss.

## How it showed
A model that tested S3 saw rclone empty a folder after [a HEAD that got 409](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md), and asked whether a passing 503 would do the same. It did, with a sound object and no such refusal in the front.
With the only keeper down until the listing came, rclone 1.60's `sync front:b/d/state.tar DIR` got 503 for its HEADs, deleted everything in `DIR` and exited 0. So did 1.60 and 1.63 when a proxy gave the 503s. 1.73 exits 1.
These runs had `--low-level-retries 2`, and so six HEADs. With its default retries, 1.60 was still sending HEADs when it was stopped after ten minutes of 503s, so that takes a longer outage. With no fault, `DIR` was untouched.

## Cause
rclone sends a HEAD to learn whether its source is a file, and takes any error for "it is a folder". The listing of `d/state.tar/` is then rightly empty, and it syncs that.

## Fix
A client whose `User-Agent` begins with `rclone/` gets 400 for an empty listing of `KEY/` if `KEY` is a live object in the same version (`checkEmptyFolder`). The idea was the tester's. In the same runs rclone now exits 1, and `DIR` is untouched.

| option | why not |
|---|---|
| Refuse every client | S3 allows that listing, and a client may use it to learn that a key is no folder |
| Refuse a folder that has keys at all times | `rclone copy` of a tree in which a file has become a folder would fail for good |
| Refuse only old versions | Debian's and conda-forge's builds give no version |

## Cost
rclone cannot list `KEY/`, or copy to it as its destination, while `KEY` is an object and nothing is under it. A sync of the folder above still works, also where a file has become a folder.
Each empty folder that rclone lists costs a search for one key.

## What is left
If there are keys under `KEY/` too, the listing is that of a real folder, the very request of `rclone sync front:b/KEY/ DIR`. rclone then syncs that folder over `DIR`, which was seen with 1.60.
rclone mended this in 1.72. With `--user-agent`, it is not recognised.

## A fix that was undone: a refusal after any failed HEAD
A folder that has keys was refused too, for 15 minutes after the front had started or had failed one of rclone's HEADs. A model that tested S3 showed that this stopped plain use, with no fault.
Once a file had become a folder, `copy` and `sync` of the tree above it exited 1, with 1.60 and 1.73, so a sync could not delete the stale object either. A front that is started for each backup never left that window.
The code is in [the patch](../unmerged/b5700-attempt.patch).

The model that tested it proposed to allow `KEY/` only if the front has just given rclone a page with that folder, or to note failed HEADs by key. Neither was built.
The first refuses a walk whose requests go to several fronts, and the second misses a HEAD that failed at a proxy or while the front was down.

## Tests
`testObjectIsNoEmptyFolder` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left.
