# B1500: a page of an S3 listing with long keys got 500

Status: fixed.

## How it showed
A model that tested the clients listed a bucket whose keys had some 4,000 bytes each. Every try got 500 (P188).

## Cause
versitygw sends no XML of over 4 MiB, and a page ended only at 1,000 keys.

## Fix
A page also ends once it could have 3 MiB, with every byte escaped. It says that it is truncated, as S3 allows.

## Tests
`TestAFrontAtItsBounds/long_keys`.
