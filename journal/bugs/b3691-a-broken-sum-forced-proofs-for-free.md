# B3691: a host that stalled or broke off its sum got Merkle proofs past the keeper's pacing

Status: fixed. Effect: repair.

## How it showed
[On real processes](../trying-to-forge-a-sum.md). Two hosts answered each sum with too long a reply. Their Merkle proofs then took 1,154 kbit/s of a keeper that had `--link 896kbit`, and `status` said nothing.

## Cause
Only the attempt that allowed the sum noted whether there was one. If that attempt got no answer, a later one fetched Merkle proofs, and the host was still charged for a sum and never went last.
A keeper whose link is full [loses its session](../sums.md#too-few-keepers).

## Fix
Merkle proofs that pass after such an attempt count as a sum left out, unless the host was silent meanwhile. An outage must not put honest hosts last, and a silence counts towards a host's downtime.
In the same trial the two hosts then took 578 kbit/s, and `status` warned of them.

## Tests
`TestHostsThatStallTheirSumsAreKeptWithinTheKeepersLink` in `internal/keeper/tests/proofs`.
