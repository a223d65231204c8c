# B2783: hosts on the keeper's private network took seats that no outsider could read

Status: fixed.

## How it showed
Five hosts joined a public keeper from 10.0.0.x. `stat` said `whole`, every host was `good`, and `get` from outside exited 4 (P3, P25).

## Cause
A keeper could call them, and nothing asked whether a reader could.

## Fix
In a public network [such a host counts as leaving](../hosts-at-private-addresses.md), and its slots as suspect. A public network that depends on such hosts refuses stores until it has others, or its admin makes it private.

## Tests
Those in `internal/keeper/tests/members/private_addresses_test.go`, and `TestTheAdminSignsWhetherHostsNeedPublicAddresses` in `e2e`.
