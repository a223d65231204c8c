# B5020: an ended object was still listed, so `rclone move` deleted the only copy

Status: fixed.

## How it showed
A model that tested terms found it, on real processes and with no fault. It copied a folder to a bucket with a term, let the object end, and ran `rclone move` of the same folder.
rclone exited 0 and deleted the local file. Nothing was stored, and GET gave 410. `rclone check` passed a bucket whose objects were all gone, and `copyto` could never replace one, as its HEAD got 410.
HEAD also gave 200 for an object in parts from the end of its first part until that of its last, at the front and the gateway.

## Cause
A version never changes, so an ended object keeps its row. The front listed every row, and learned of an end only by failing to read the object's last byte.

## Fix
The front asks the keepers before it shows a temporary row, tests a condition on it, or copies it (`api.Terms`, 512 files to a call). An ended object is absent, and so is a folder that has no other.
- One keeper's word will do for a term that is running. That it is past takes two, where there are several, and each must be as sure as for any miss. Otherwise the answer is 503.
- A term is past once the catalog's clock has counted it from the group's seal (`Record.HasRunOut`). A duplicate may come up to 1/16 of a term after the seal, so that is added, unless the row's own end shows that it came sooner. The files are dropped at 2/16.
- Only copies under the row's own term and root count, or any operator could keep a row listed by storing other bytes under its ID.
- For a file in parts the client reads the list once, and asks about every part.
- A later store of the same bytes does not count either: see [B5126](b5126-an-ended-object-came-back-with-a-later-copy.md).
- Otherwise a keeper's date decides only after a lost catalog, for a file that cannot be found or is lost. A record that a backup has brought back does not make its row present.

The gateway asks the same question once its own clock has passed the end, and answers 410. If the keepers cannot tell, it reads the file as before.

P395 said "... is `not_found` with the cause `expired`, or 410. It keeps its row, stops no other file, and hides no worse exit. No clock gives that answer."
It now has "or 410 at the gateway", and ends "Through S3 it is absent, from when they say that the term of its first part is past. No client's or front's clock gives that answer, and a keeper's date only for a file that a lost catalog cannot find, or whose only copies are dated after its row."
P563 said that an ended object "is 410 `Expired` and stays in listings". It is now 404 `NoSuchKey`, and is in no listing.

## What it cost
- A request for a temporary object makes one more call to a keeper, and one for an ended object asks several. Permanent objects make none.
- Every listing passes over the ended rows in its range again. A million took 16 s, with three keepers and a front on four busy cores. So a page ends after 20 s of that. In v1 it goes on until it has a key, since some clients take an empty page for the end.
- A temporary row is absent after its term even if the same bytes are stored for good elsewhere. The commands still read it then.
- The seal can come 1/16 of a term after a small file's store. So a tool can still trust an object for that long after its end, as it can a second before it.

## Tests
`keeper/tests/terms/ended_test.go`, `TestAnObjectThatHasEndedIsAbsent` and `BenchmarkListingPastAMillionEndedRows` in `s3/cmd/holdfast-s3`, `TestRcloneStoresAgainWhatHasEnded` in `s3/clients`, and the check's scenario `terms`.
