# B1417: keys, and objects that were put as private, were published

Status: fixed.

## How it showed
A model that compared the guides' caveats with the promises found that `put` stored any key in a folder but the config in use, and that the S3 front disregarded `x-amz-acl: private`.

## Cause
Anyone can read what is stored, and only the guides said so.

## Fix
`put` fails a file, and does not remove it, if it is text whose first MiB has one of Holdfast's private keys or private invitations. It goes by the bytes, since such files are copied and renamed.
A file that is named by itself is refused too, as `put network/*` names each one. Streams and binary files are not searched: otherwise anyone could keep a block out of the archive by writing a key into the chain.
[B2720](b2720-keys-were-published.md) has since replaced this search with a wider one.

## Tests
`TestKeysAreKnownHoweverTheyWereSaved` in `internal/secrets`, and `TestNoByteOfAKeyReachesAHost` in `e2e`.

## In the S3 front
A write with a grant, or any ACL but `public-read` or `public-read-write`, gets 501. Older rclone needs `--s3-acl public-read`: `TestProtocol`, under `acl`.
