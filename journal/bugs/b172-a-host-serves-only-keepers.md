# B172: a host that serves only the keepers' addresses keeps its seats

Status: open. Effect: repair.

## How it showed
On fake time, a host refused every read but those from its keeper's address, and had its seat a deadline later. This is what is left of [B36](b36-stallers.md)'s hosts that starve their readers.

## Cause
Only the keeper's own read can cost a host a shelf. That read hides the keeper's key, and not its address.

## What was tried
After a failed routine probe, the keeper asked six more hosts to read, drawn by seats, and took the shelf away if all six failed. The expected failure then passed.
But with 13 hosts at 2 of 12, of which n−k only *said* that their reads failed, an honest host lost its seat within one deadline, in three runs of three. Without the change it kept the seat for five deadlines, in three of three.
Liars could so evict honest hosts until they held the group, which loses files. The old bug loses none while at most n−k hosts are hostile. So it was not kept.

No other count of hosts' reports mends it. The keeper sees the same thing whether a host refuses its honest readers or the readers lie, so a verdict needs over n−k reports, to be sure of one honest one.
A hostile host then needs only enough accomplices to stay under that count, or to serve the hosts' addresses too, which it learns from their calls. A fix needs reads from addresses that hosts do not know and keepers can trust.

## Tests
`TestAHostThatServesOnlyItsKeepersAddressLosesItsSeat` in `internal/keeper` is an expected failure.

## Known issue
A hostile host that proves its slots, and serves reads only to the keepers' addresses, keeps its seats though no reader can use them. `status` warns once it has failed six other hosts in a row,
which takes up to an hour, and the admin can then revoke it. A file stays readable while at most n−k of its hosts do so.
