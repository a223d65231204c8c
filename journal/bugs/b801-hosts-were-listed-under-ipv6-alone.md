# B801: hosts with IPv4 and IPv6 were listed under IPv6 alone

Status: fixed.

## How it showed
With an AAAA record for the keeper, a reader with only IPv4 got exit 4 for a file that `stat` called whole, though every host listened on IPv4.

## Cause
A host had one address, the one that led to a keeper, and resolvers prefer IPv6.

## Fix
Both addresses are called back, recorded and tried, and a seat needs IPv4. See [the design](../two-kinds-of-address.md).

## Cost
A host that can be called only over IPv6 holds no shelves, unless the keepers have no IPv4 either.

## Tests
`internal/keeper/tests/members/dual_stack_test.go`, `internal/rpc/dial_test.go`, and `TestAHostGivesAnAddressOfEachFamily` in `internal/host/nat`.
