# B2781: a keeper behind a router with no hairpin never started

Status: fixed.

## Cause
It called its own etcd at its public address, and said only that it had no quorum.

## Fix
It calls [the address that it listens on](../keepers-and-their-names.md).

## Tests
`TestAKeeperReachesItsOwnMemberThoughItsPublicAddressLeadsNowhere` in `internal/keeper/catalog/quorum`.
