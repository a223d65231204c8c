# B5051: among nearby hosts of a private network, `put` sends nearly four times the file, however slow its uplink

Status: open. Effect: requests.

## How it showed
A model that timed stores found it on real processes. With no delay, and an uplink that the kernel capped at 100 Mbit/s, a store of 150 MB sent 4.3 bytes for each, at 2.8 MB/s. Relays carry 9.5 (P310).

## Cause
If a third of a ticket's hosts have private addresses and are under 3 ms away, the client takes the processor for the limit, and sends directly (`Sender.Wants` in `client/scatter/choice.go`).
It does not revise that when its direct stores turn out slow. Only a `--rate` of 100 Mbit/s or less overrules it, so `--rate 200mbit` changed nothing. No fix has been tried.

## Tests
Expected failure: `TestASlowUplinkIsRelayedAmongNearbyHostsToo` in `internal/client/scatter`.

## Known issue
Give `put` your uplink's speed as `--rate`. Hosts at public addresses never count as nearby.
