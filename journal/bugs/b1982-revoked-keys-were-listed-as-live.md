# B1982: after a restore, `operator list` showed revoked keys as live

Status: fixed.

## How it showed
A model that tested the admin's commands left it as a lead. It lasted until a host answered the restored keeper. The key could not store meanwhile, since that takes hosts.

## Cause
A keeper with an old disk gets the revocations back from hosts, and answered before it had heard any (P10).

## Fix
A keeper whose catalog has hosts, or has been lost, lists no operator until some host has shown what it has.

## Cost
`operator list` and `operator quota` exit 4 if no host has answered since the keepers started.

## Tests
`TestARestoredKeeperListsNoOperatorUntilItKnowsWhoIsRevoked` in `internal/keeper/tests/keys`.
