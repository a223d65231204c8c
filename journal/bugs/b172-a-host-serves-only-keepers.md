# B172: a host that serves only the keepers' addresses keeps its seats

Status: open.

## How it showed
On fake time, a host refused every read but those from its keeper's address, and had its seat a deadline later. This is what is left of [B36](b36-stallers.md)'s hosts that starve their readers.

## Cause
Only the keeper's own read can cost a host a shelf. That read hides the keeper's key, and not its address.

## What was tried
Nothing was built. The other evidence is the word of hosts, and up to n−k of a group's hosts may lie. If a few of them could take a seat, liars could evict honest hosts until they held the group.
If it took all that were asked, one accomplice would shield the host. A fix needs reads from addresses that hosts do not know and keepers can trust.

## Tests
`TestAHostThatServesOnlyItsKeepersAddressLosesItsSeat` in `internal/keeper` is an expected failure.

## Known issue
A hostile host that proves its slots, and serves reads only to the keepers' addresses, keeps its seats though no reader can use them. `status` warns once it has failed six other hosts in a row,
which takes up to an hour, and the admin can then revoke it. A file stays readable while at most n−k of its hosts do so.
