# B1715: a keeper behind a proxy calls private addresses that a joining host names

Status: limit.

## How it showed
A model that reviewed the known limits read it in the code (P68).

## Cause
A host may name an address as private as the one that it calls from. Behind a proxy, that is the proxy's.

## Why it was not fixed
A keeper cannot tell a proxy from a host on its own network, so a fix needs a new setting. To go by whether the keeper's own address is public would shut such hosts out.

## Tests
`TestAGuestThatJoinsThroughAProxyHasNoPrivateAddressDialled` in `members` is expected to fail.

## What a user sees
The keeper sends only a TLS greeting, and gives one error whatever it finds. Forward its port in a way that keeps callers' addresses.

## A fix that was undone
A keeper with a public address or name dialled only public addresses for a guest.
A model that tested it then showed that the guests of a private network with such a name were shut out once they moved, or once the catalog was lost. Their files could not be read, which is worse. [The patch](../unmerged/b1715-attempt.patch) is kept.

## A second attempt
A host was allowed no private address but the one that it calls from. The expected failure then passed, and two other tests of `members` failed, one of them for a host that calls over IPv4 and names its IPv6 address.
By reading, it also shuts out the LAN's hosts that come through the proxy, and still lets a stranger name any port of the proxy. It was not kept.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds.

A host at the proxy's own address, or another on the LAN that comes through the proxy, must be able to name a private address. A stranger's join through that proxy comes from the same address with the same bytes, as keys are free.
So whatever refuses the one refuses the other, as both attempts found. Only the admin knows that an address is a proxy's, and to say so is a new setting.
