# B5201: shelves that nobody could rebuild made a storm for good, so nothing was tagged or relayed again

Status: fixed.

## How it showed
A model that tested the limits found it on real processes. Five of the six holders of one file of 24 MB died, among 16 hosts on 20 Mbit/s.
Nine deadlines later, with idle links, no new group was tagged, and a store sent 3.6 times its size (P580, P522). By the code, fingerprints were not compared either, nor crowded groups spread.

## Cause
A storm is a backlog of repairs that would take much of the deadline. Every need counted towards it, also those of lost files and of seats that no host can take.

## Fix
Needs that are past the deadline count only while over an eighth as many rebuilds as hosts are under way. Every keeper can tell that from its own view.
The first fix also counted the orders in a dead host's last status, which a second model found.
A storm that outlasts the deadline keeps the hosts busy, and so stays one. In the same test on real processes, groups were then tagged, and the store sent 1.0 times its size.

## Cost
After a long outage of the keepers all losses are old, so the storm is noticed only once its first rebuilds have begun. In a swarm of under eight hosts, any rebuild makes the old needs count while it runs.

## Tests
`TestAnOldLossIsABacklogOnlyWhileHostsAreRebuilding` in `internal/keeper/repair`.
