# B2780: one dead name server kept a restarted keeper down

Status: fixed.

## How it showed
Keepers went by names, and the first of their two name servers was silent. A lone keeper had no session 200 s after a restart. With three, `put` exited 4 after a rolling restart (P9, P75).

## Cause
Each lookup took 5 s, and calls between members are allowed 1.5 s.

## Fix
A silent server [gets 50 ms](../keepers-and-their-names.md) until it answers again. A start costs 5 s more.

## Tests
`TestKeepersFormAQuorumThoughTheirFirstNameServerIsDead` in `e2e`, and those of `internal/system/dns`.
