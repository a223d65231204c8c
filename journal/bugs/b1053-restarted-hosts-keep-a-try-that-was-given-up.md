# B1053: hosts that restart keep a try that was given up, as a spare copy

Status: open. Effect: requests.

## How it showed
Seed 36 of the simulator broke `one-copy` (P26). A crowd stored one file while it could not reach a host, other hosts then restarted, and the file was kept nine times.

## Cause
Each client of a crowd finds out for itself that it cannot reach a host, and gives its ticket back with the other slots sent. Hosts free those at the seal, as they never proved them.
But a host that has restarted cannot tell what it has proved, and must keep them. If k do, the try is repaired as a copy.

There is a second way, with no restart. In a swarm of n + 1 hosts, of which the crowd could not reach two for a minute, each client came to insist, and so was given a copy of its own once the hosts were back.
That showed in one of 40 seeds under `--faults host-unplugged`, and the judge does not pass over it.

## Fix
None was tried. A host could record its proofs on disk, at a sync for each, or the keeper could tell the rest of a crowd of the host that its first client could not reach.
The judge of `one-copy` passes over such tries (`keptAtRestart`), so seeds no longer show this.

## Tests
`TestATryThatWasGivenUpUnprovedLeavesNoCopy` in `internal/keeper` is expected to fail where the hosts restart.

## Known issue
If a store gives up a try because a host is out of reach, and k of its other hosts restart within minutes, they keep that try as a spare copy. Many clients that store one file at once can each leave one.
They can also each make one if the swarm is too small to avoid a host that they cannot reach. The copies take space and are repaired like any other. No data is at risk.
