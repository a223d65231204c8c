# B5154: the answer to an S3 PUT can give an expiry date for an object that stays for good

Status: open. Effect: wrong answer.

## How it showed
The model that fixed [B5021](b5021-a-permanent-path-gained-a-term.md) reported it. A key has some bytes for good, and a front with `--keep` is sent the same bytes for it. The object rightly stays permanent, but the answer has `x-amz-expiration`.

## Cause
`PutObject` takes the header from the content that it uploaded. `Client.keepPermanent` puts the key's own pieces in its place at the commit, and `Name.Apply` does not say so.

A fix needs the committed row from the client. To read the key again could give another writer's object. None has been tried.

## Tests
Expected failure: `TestAPutThatStaysPermanentNamesNoEnd` in `s3/cmd/holdfast-s3`.

## Known issue
Nothing ends early. HEAD and GET are right, and have no such header.
