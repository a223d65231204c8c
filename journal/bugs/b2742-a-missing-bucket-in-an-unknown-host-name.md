# B2742: a front takes an unsigned virtual-host read for a path-style one if its proxy hides the host name

Status: limit.

## How it showed
By reasoning, with the fix of [B2741](b2741-a-bucket-in-the-host-name-was-ignored.md). At first it was wider: with no `--domain`, `PUT /era/new` at `missing.s3.example.org` landed in the bucket `era`, and a bare `GET /` there got the list of buckets.

## The argument, checked
We argued that those are the path-style requests of a client whose endpoint is `missing.s3.example.org`, which must work. A second model broke that. The front can be told its names, so to refuse all others has only a cost, and the write broke P95.

Now a host name with a dot gets 501 unless it is under a `--domain`, also if a proxy forwards it. That replaces three guesses, and a call to the keepers for each request. The price is one step in the upgrade of every front that has such a name.
P185 was "SigV4 works in headers, in presigned URLs and in chunks, with path-style requests and any region." It gains: "**Scope:** a host name with a dot must be given with `--domain`."

## Why no fix is possible for the rest
A proxy that replaces the host name, and does not forward it, passes on the very bytes of a path-style read. A signed request fails its signature, so nothing is written.

## What users see
`GET /era/1` at `history.s3.example.org` gives the object `1` of the bucket `era`, if there is one. Have the proxy pass `Host` on unchanged.

## Tests
`TestBucketsInHostNames/are_refused_elsewhere` in `s3/cmd/holdfast-s3` ends with an expected failure.
