# B1053: hosts that restart keep a try that was given up, as a spare copy

Status: fixed.

## How it showed
Seed 36 of the simulator broke `one-copy` (P26). A crowd stored one file while it could not reach a host, other hosts then restarted, and the file was kept nine times.

## Cause
Each client of a crowd finds out for itself that it cannot reach a host, and gives its ticket back with the other slots sent. Hosts free those at the seal, as they never proved them.
But a host that has restarted cannot tell what it has proved, and must keep them. If k do, the try is repaired as a copy.

There is a second way, with no restart. In a swarm of n + 1 hosts, of which the crowd could not reach two for a minute, each client came to insist, and so was given a copy of its own once the hosts were back.
That showed in one of 40 seeds under `--faults host-unplugged`.

## Fix
- A client that gives a ticket back has its hosts free what they have not proved, at once (`client/upload/discard.go`). That is the seal's rule, and frees nothing more.
  To record each proof on disk would have cost every store a second sync. To have the keeper send the order would have made the next try wait for late hosts.
- A keeper passes over a copy only once the client's own challenge has failed (`intake/duplicates.go`).
- A sender that may not be the only one asks its keeper before it has anything proved (`intake/contested.go`). Two that one host had held up used to finish together, and both were kept.

Three plans of `host-unplugged` in swarms of n + 1 hosts were each run under eight schedules. With the first fix all 24 broke `one-copy`, with up to 12 copies. With the second too, four did, with two. With all three none did.
The judge no longer excuses a try that restarted hosts have kept.

## Cost
A duplicate whose copy is on a host that only this client cannot reach now always waits for its challenge to time out, before it is stored again. A store of one file that takes over three seconds has one more round trip.
If a client vanishes, or k hosts restart while it is still sending, they keep the try as before.

## Tests
In `internal/keeper/tests/store`: `TestATryThatAClientGaveUpLeavesNoCopyThoughAllHostsRestart`, `TestACopyIsPassedOverOnlyOnceTheClientsOwnChallengeHasFailed` and `TestSendersThatFinishTogetherMakeOneCopy`.
In `internal/host`: `TestOnlyItsOwnOperatorDiscardsAnUpload`, and two cases of `TestNoOrderOrUploadHarmsAProvedSlot`.
