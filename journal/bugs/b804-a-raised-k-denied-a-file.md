# B804: after k was raised, an acknowledged file could be `not_found`

Status: fixed.

## How it showed
On fake time, a keeper was restored from before a store at 2 of 4, and a new set raised k to 5. The file's four hosts came back after `end-wait` with disks that could not be read. `get` said that the file had never been acknowledged.

## Cause
Seven places asked whether enough hosts were unheard to hide a file, and compared their number with the k of the present code. A file that was stored under an earlier code needs fewer.

## Fix
Four of the places went with the rule that [only a catalog that was never lost says `not_found`](../not-found-only-if-never-lost.md). The other three, for `status`, `purge` and the revocation of a keeper's key,
call `View.WantsWord`. That now takes the signed set and finds the smallest k itself, so no caller can pass another.

## Cost
None.

## Tests
`TestAFileOfAnEarlierCodeIsNotDeniedWhileItsHostsCannotReadIt` and `TestTheHostsOfAnEarlierCodeAreAwaitedThoughTheyAreFewerThanK` in `internal/keeper/tests/recovery`.
