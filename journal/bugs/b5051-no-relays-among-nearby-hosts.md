# B5051: among nearby hosts of a private network, `put` sends nearly four times the file, however slow its uplink

Status: fixed.

## How it showed
A model that timed stores found it on real processes. With no delay, and an uplink that the kernel capped at 100 Mbit/s, a store of 150 MB sent 4.3 bytes for each, at 2.8 MB/s. Relays carry 9.5 (P310).

## Cause
If a third of a ticket's hosts have private addresses and are under 3 ms away, the client takes the processor for the limit, and sends directly (`Sender.Wants` in `client/scatter/choice.go`).
It does not revise that when its direct stores turn out slow. Only a `--rate` of 100 Mbit/s or less overrules it, so `--rate 200mbit` changed nothing.

## Fix
Before the first store of 4 MiB or more among nearby hosts, the client times 1.2 MB of padded echoes to them. Under 200 Mbit/s it relays, as it would among far ones.
To go by how fast direct tickets had gone was not built: a file of 150 MB is one ticket, and tickets that share the link each seem slow.

## What it costs
1.2 MB in each half hour, or twice that if the first try is slow, since it may have met a pause. A client whose processor is so busy that both are slow relays needlessly.

## Tests
`TestASlowUplinkIsRelayedAmongNearbyHostsToo` in `internal/client/scatter`.
