# B2782: a stray file beside etcd's database passed for damage

Status: fixed.

## How it showed
With a `._db` there, as macOS leaves them, a lone keeper took 62 s to start, and called its data damaged. Nothing was lost.

## Cause
Any name that ended in `db` was read as a database.

## Fix
Only the two forms of name that etcd writes are read.

## Tests
`TestOnlyEtcdsOwnFilesCanBeDamaged` in `internal/keeper/catalog/quorum`.
