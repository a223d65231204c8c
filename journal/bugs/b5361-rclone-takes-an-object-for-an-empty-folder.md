# B5361: `rclone sync` from a key that is both an object and a folder can delete local files, if a proxy fails its HEAD

Status: partly fixed. Effect: loss.

## How it showed
A model that tested S3 saw rclone empty a folder after [a HEAD that got 409](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md), and asked whether a passing 503 would do the same. It did, with a sound object and no such refusal in the front.
With the only keeper down until the listing came, rclone 1.60's `sync front:b/d/state.tar DIR` got 503 for its HEADs, deleted everything in `DIR` and exited 0. So did 1.60 and 1.63 when a proxy gave the 503s. 1.73 exits 1.
These runs had `--low-level-retries 2`, and so six HEADs. With its default retries, 1.60 was still sending HEADs when it was stopped after ten minutes of 503s, so that takes a longer outage. With no fault, `DIR` was untouched.

## Cause
rclone sends a HEAD to learn whether its source is a file, and takes any error for "it is a folder". The listing of `d/state.tar/` is then rightly empty, and it syncs that.

## Fix
A client whose `User-Agent` begins with `rclone/` gets 400 for an empty listing of `KEY/` if `KEY` is a live object in the same version (`checkFolder`). The idea was the tester's. In the same runs rclone now exits 1, and `DIR` is untouched.
If there are keys under `KEY/` too, rclone may mean that folder. So that listing is refused only for 15 minutes after the front has failed one of rclone's HEADs, or has started. With both keys, 1.60 emptied `DIR` through the earlier front, and through one that had just started it did not.

| option | why not |
|---|---|
| Refuse every client | S3 allows that listing, and a client may use it to learn that a key is no folder |
| Refuse a folder that has keys at all times | `rclone copy` of a tree in which a file has become a folder would fail for good |
| Refuse only old versions | Debian's and conda-forge's builds give no version |

## Cost
rclone cannot list `KEY/`, or copy to it as its destination, while `KEY` is an object and nothing is under it. A sync of the folder above still works, also where a file has become a folder.
If keys are under it, the same holds for those 15 minutes. Each folder that is checked costs a search for one key.

## What is left, proposed as a limit
The key is both an object and a folder, and its HEAD fails where this front cannot know: at a proxy, on the link or at another front. The front then gets one listing, the very request of `rclone sync front:b/KEY/ DIR`, which must work.
rclone mended this in 1.72. With `--user-agent`, it is not recognised.

## Tests
`testObjectIsNoEmptyFolder` in `s3/cmd/holdfast-s3`, and `TestAFrontDoubtsRclonesListingsOnceItHasFailedAHead` in `s3/internal/front`, which has an expected failure for what is left.
