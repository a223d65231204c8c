# B5154: the answer to an S3 PUT could give an expiry date for an object that stays for good

Status: fixed.

## How it showed
The model that fixed [B5021](b5021-a-permanent-path-gained-a-term.md) reported it. A key has some bytes for good, and a front with `--keep` is sent the same bytes for it. The object rightly stays permanent, but the answer has `x-amz-expiration`.

## Cause
`PutObject` took the header from the content that it uploaded. `Client.keepPermanent` put the key's own pieces in its place at the commit, and `Name.Apply` did not say so.

## Fix
`Change.Decided` is told the content that the key gets, each time that the write is decided. PUT and copy, which had the same mistake, both take the header from that. It costs no call.
To read the key again could have given another writer's object.

## Tests
`TestAPutThatStaysPermanentNamesNoEnd` in `s3/cmd/holdfast-s3`.
