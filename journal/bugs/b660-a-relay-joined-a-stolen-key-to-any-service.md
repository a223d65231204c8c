# B660: a relay joined a stolen keeper's key to any service, and went on after the key's removal

Status: fixed.

## How it showed
Found by a model that tested the fix of [B560](b560-one-broken-link-stopped-a-keepers-repairs.md), on real processes, before any release had it. A host joined under a name, which was then pointed at 127.0.0.1.
With a keeper's key, a caller at a public address asked for a relay to that host, and read a plain-text service on the loopback of both other keepers (P68). Their own networks were as open.

The key also held 400 relayed connections, and with them 800 of a keeper's descriptors. All still worked 45 s after `keeper remove` (P72).

## Cause
A relay connected to the address in the catalog, and left it to the caller to check who was there. It checked the caller's key only once.

## Fix
A relay connects only to an IP address and port at which the node has shown it its key, and gives one error whatever else it finds. It checks the caller's key every second (`rpc/relay.go`).

## Cost
One more handshake, if the relay has no idle connection to the node. It mostly has one, since it pings its hosts and asks keepers for gossip.

## Tests
`TestARelayJoinsNobodyToAnAddressWhereThePeerIsNot` and `TestARelayedConnectionEndsWhenItsCallersKeyIsRevoked` in `internal/rpc` fail without the fix.
On real processes neither keeper gave a connection to the service, and the removal closed all 400.

## Attacked
A model asked two keepers for 928 relays with a keeper's key, on real processes. The host's name changed between its own address, loopback and both, and then the host was killed.
None reached the service on loopback. The error was the same whether or not a service listened. Not tried: another service that takes over the very address at which the host showed its key.
