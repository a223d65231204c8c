# B762: on a slow link, files that the swarm had were stored again

Status: fixed.

## How it showed
Found by a model that tested the client, on real processes. A gateway on 1 Mbit/s was given 60 files at once, all of which the swarm had. Some were sent and stored again (P26):
1,440 slots became 1,464 to 1,753. `put` did the same once at 150 kbit/s. Nothing was lost.

## Cause
Each host of a duplicate proves it to the client, within a fixed 30 s. The proofs filled the client's own link, and the hosts whose proofs came last were blamed.
After a second miss the client insisted on a copy without them.

## Fix
If a good proof took over 3 s, the hosts that ran out of time are asked again, for three rounds at most (`store.confirm` in `client/upload/confirm.go`).
Each keeps its seed, so a host gains no second draw by staying silent. A wrong proof is never asked for again, and a store is still acknowledged only when every host has passed.

## Cost
Hosts that answer slowly on purpose can hold up the challenge of a duplicate for three rounds, where they had one, and have that long to come by an answer.
A host whose proof misses every round is still blamed, since the client cannot tell it from a silent one. The first challenge of a batch that lies in several groups keeps its one short limit.

## Tests
`TestAProofThatASlowLinkHeldUpCostsNoSecondCopy` in `client` fails without the fix. `TestAHostThatIsSilentOnAFastLinkIsNotWaitedForTwice` checks that a fast link waits no longer than before.
On real processes the gateway's uploads added no slot in six rounds of six. Nor did `put` of 16 files at 150 kbit/s, whether they lay in one group or two.

## Attacked
By a model that wrote none of it, on real processes. A gateway on 1 Mbit/s was given 40 duplicates of 100 kB at once. They added no slot, whether they lay in one group or five, and all passed `verify`.
With one of their hosts paused, only 1 and 3 of them were acknowledged within six minutes, in two runs, and those passed `verify`. The fix is not the cause: without it 1 was, with 6c635dc none, and of 40 new files on sound hosts 2.
That fits the cost of [B423](b423-uploads-crowd-a-gateways-slow-uplink.md). The callers then hung up, so it is not known whether the rest would have been stored. Hosts that answer slowly on purpose were not tried.
