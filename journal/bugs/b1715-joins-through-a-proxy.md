# B1715: a keeper behind a proxy calls private addresses that an invited host names

Status: partly fixed. Effect: requests.

## How it showed
A model that reviewed the known limits read it in the code (P68).

## Cause
A host may name an address as private as the one that it calls from. Behind a proxy, that is the proxy's.

## Fix
A keeper cannot tell a proxy from a neighbour, but it can tell a stranger from an invited host. If its own address is public, it dials only public addresses for a guest (`members/callback.go`).
A name counts as public unless it has one label, or ends in `.local`, `.localhost`, `.internal`, `.lan`, `.arpa` or `.test`. It is not looked up, since a machine often gets a private address for its own name.
An invited host may still name a private address. The threat model trusts it with far more.

## Cost
Under a keeper with a public address or name, a host at a private address needs a private invitation.

## Tests
`TestAGuestThatJoinsThroughAProxyHasNoPrivateAddressDialled` in `members`.

## What is left
A model that wrote none of the fix reopened this. P68 makes no exception for an invited host. And a keeper whose own name looks private still does the same for a guest.
Expected failure: `TestAnInvitedHostThatJoinsThroughAProxyHasNoPrivateAddressDialled` in `members`.
