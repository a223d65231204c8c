# B5021: a permanent path was given a term, and expired

Status: fixed.

## How it showed
A model that tested terms found three ways, each with exit 0. `put --name --keep` ended the paths of a whole pack after its link dropped for a second. It undid a permanent `put --remove` that was acknowledged while it ran. And from a pipe it ended an object that S3 had stored in pieces.

## Cause
Only `put` kept the rule, by the row that it had read at its start, and only if a proof of that row passed. It compared a pipe's hash with a sum of pieces. The S3 front and the Go package did not keep the rule at all.

## Fix
`Client.keepPermanent` decides at every commit, from the row that is replaced. If that is permanent and has the same bytes, the key keeps its pieces. If they cannot be proved, the write is `unavailable`.
`put` has the file, so it then stores the bytes for good again, as it would with no term.

## What it costs
- Where the two contents have one size and are cut differently, the new one is read back up to the first piece that differs. That client's other writes to the name wait meanwhile.
- A write with a term fails in a gap, since the row there is not known.
- An S3 PUT of such bytes still answers with `x-amz-expiration`, which is less than is true. HEAD and GET then have none. That is open as [B5154](b5154-a-permanent-put-names-an-end.md).

P563 said that `--keep` "gives a term to that bucket's new objects and to no others". It gains: "A key that has the same bytes for good stays so."

## Tests
`permanent_paths_test.go` in `internal/keeper/tests/terms`.
