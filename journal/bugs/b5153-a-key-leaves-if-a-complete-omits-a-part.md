# B5153: a private key in a large tar can be published through S3, if the upload is completed without one of its parts

Status: open. Effect: wrong answer.

## How it showed
The model that fixed [B2720](b2720-keys-were-published.md) reported it. Part 1 is no tar, parts 2 and on are a tar with a validator's key, and the Complete lists only those. It is refused, but the hosts have the key by then. P334 excuses that only by its scope.

## Cause
An upload that is too large to be held is searched, and stored, as its parts stand. With the first part it is no tar, so its members are not looked for. The front's own key and S3 secret are looked for in every part, and so are not affected.

To store nothing before the Complete would end it, but takes a disk as large as the upload.

## Tests
Expected failure: `TestNoKeyLeavesInATarWhoseCompleteOmitsAPart` in `s3/cmd/holdfast-s3`.

## Known issue
It takes an upload larger than the free room of `--hold-mib`, and a client that leaves out a part which it has sent. If a Complete is refused for a key, treat that key as published.
