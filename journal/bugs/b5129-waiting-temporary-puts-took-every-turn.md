# B5129: temporary PUTs that waited for room took every turn of a front

Status: fixed.

## How it showed
A model that tested terms filled the swarm's share for temporary files, and had 80 connections repeat PUTs to a bucket with a term. Most permanent PUTs then got 503 for want of a turn, against P400.

## Cause
A temporary store that is refused is tried again for half a minute, and keeps one of the front's 64 turns for uploads meanwhile.

## Fix
Buckets with a term get at most three quarters of the turns for uploads, and of those for other writes.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`.
