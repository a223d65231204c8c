# B763: a host's name can lead a keeper to a private address

Status: open.

## How it showed
Found by the check of the promises, on real processes. A host at a public address joined under a name, which was then pointed at 127.0.0.1, and later at 169.254.169.254.
The keeper opened 14 to 20 connections to each in 15 s, and began a TLS handshake on them (P68). At the join itself, all ten private addresses that were tried were refused.

## Cause
Only the call back at a join checks the address that it dials (`rpc.WithDialCheck` in `members/join.go`). Every later call looks the name up afresh, and does not check.
[B660](b660-a-relay-joined-a-stolen-key-to-any-service.md) closed this for relays alone.

## Fix
None. One was tried: pings made the same check, against the subnet at which the host had been reached. A host with no shelves then drew no connection.
But once it held a slot, the keeper's other calls made 18 connections to loopback in 15 s. So the attempt was dropped.

A whole fix must check every dial that any node makes to a host. That was not tried. It could cut off an honest host whose name leads to a public address
for one keeper and to a private one for another, and a host that is cut off loses its slots.

## Cost
None.

## Tests
`TestAKeeperDoesNotFollowANameToAPrivateAddress` in `internal/keeper/members` is expected to fail. It covers pings only, so a fix needs a test of the other calls too.

## Attacked
The finder saw no way for the host to learn anything from those connections.

## Known issue
A host that joined under a DNS name can later point it at a keeper's loopback or private network. The keeper then connects there, at the host's port, and begins a TLS handshake.
It sends no request, since whatever listens lacks the host's key, and no file is at risk. Use a firewall to keep keepers from private services that such a connection could harm, and revoke a host that does this.
