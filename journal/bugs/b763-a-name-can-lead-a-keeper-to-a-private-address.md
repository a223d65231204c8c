# B763: a host's name can lead a keeper to a private address

Status: fixed.

## How it showed
Found by the check of the promises, on real processes. A host at a public address joined under a name, which was then pointed at 127.0.0.1, and later at 169.254.169.254.
The keeper opened 14 to 20 connections to each in 15 s, and began a TLS handshake on them (P68). At the join itself, all ten private addresses that were tried were refused.

## Cause
Only the call back at a join checked the address that it dialled. Every later call looked the name up afresh, and did not check.
[B660](b660-a-relay-joined-a-stolen-key-to-any-service.md) closed this for relays alone.

## Fix
The limit is now part of the address. A host that joins under a name is recorded with `Peer.MinScope`, the kind of address that it joined from.
That goes wherever the address goes, and the one dialer checks it on each socket before connecting. So it binds clients and other hosts too.
A record from before the field existed gets it when it is loaded, if the name last led to a public address.

An earlier attempt had pings alone make the check. Once the host held a slot, the keeper's other calls made 18 connections to loopback in 15 s.

## Cost
An honest name may lead to a private address on the host's own network, and its neighbours may no longer dial that.
They use the public address at which the keeper reached the host, which is recorded beside the name. That needs a router that loops such traffic back.
An old record whose name led to a private address has no limit until its host next joins, as it does at every start.

## Tests
`TestAKeeperDoesNotFollowANameToAPrivateAddress` in `internal/keeper/members`, `TestTheScopeIsCheckedAtEveryDial` in `internal/rpc`,
and `TestAHostThatGoesByANameIsListedWithItsScope` in `internal/keeper/tests/members`.
