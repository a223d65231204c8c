# B2742: a front with no `--domain` can take a virtual-host request for a bucket that does not exist for a path-style one

Status: limit.

## How it showed
By reasoning, with the fix of [B2741](b2741-a-bucket-in-the-host-name-was-ignored.md). `PUT /era/new` at `missing.s3.example.org` lands in the bucket `era`, and a bare `GET /` there gets the list of buckets.

## Why no fix is possible
Those are, byte for byte, the path-style requests of a client whose endpoint is `missing.s3.example.org`, which must work (P185). Nothing that the front has tells the two apart.
The same goes for an unsigned read whose proxy drops the host name and does not forward it. A signed one fails its signature.

## What users see
It takes a client in virtual-host style, a wildcard name for the front, no `--domain`, and a bucket that was never made. Such a client cannot make a bucket, and each of its requests for one that exists is refused with the remedy.
With `--domain`, the answer is `NoSuchBucket`.

## Tests
`TestBucketsInHostNames/are_refused_elsewhere` in `s3/cmd/holdfast-s3` ends with an expected failure.
