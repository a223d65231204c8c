# B5128: after a restore, an earlier copy's end made a live object absent

Status: fixed.

## How it showed
A model that tested the fix of [B5020](b5020-an-ended-object-was-still-listed.md) found it. The same bytes were stored before a backup and after it, and the keeper was restored while the later copy's hosts were away.
The later key was 404 and unlisted, 41 s before the end of a term of 80 s.

## Cause
A lost catalog called a term past once any copy had run out. But it cannot deny that there is a later copy.

## Fix
After a loss, a term is past only once the keeper's date is past the row's end too. Until then the answer is 503.

## Tests
`TestAfterALostCatalogAnEarlierCopyEndsNoLaterRow`.
