# B1505: one paused host held up each S3 copy for a minute

Status: fixed.

## How it showed
A model that tested the fix of B1415 saw each `aws s3 mv` take 61 s, where it had taken one.

## Cause
The proof of a copy's source waited for every holder, though it needs only k.

## Fix
It waits for no more than k.

## Tests
`TestACopyDoesNotWaitForASilentHolder` in `internal/keeper/tests/names`.
