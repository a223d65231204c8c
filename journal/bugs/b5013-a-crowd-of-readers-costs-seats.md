# B5013: a crowd of readers on slow links can have honest hosts replaced and suspended

Status: open. Effect: repair.

## How it showed
A model that tested the limits found it on real processes, with uplinks of 4 Mbit/s and a deadline of 15 minutes. With 600 readers of one new file, 53 of 168 slots had moved after ten minutes, and 9 of 36 running hosts were suspended or gone (P8, P670).
The crowd then went to their successors. With 40 readers, who fill the same links, no seat was lost.

## Cause
Keepers pass a host's queue of readers (`awaitTurn` in `rpc/turns.go`). But a test read uses a new anonymous key, so that the host cannot tell it from any other, and so it waits behind the crowd.
`prober.ask` in `gather/probe.go` takes a read that was only ever told that it is queued for one that was withheld. Only the load of repair excuses that.

To excuse every queued read would let a hostile host starve its readers for good. A fix must show that the host is sending at its link's rate, and bound the excuse. None has been tried.

## Tests
Expected failure: `TestACrowdOfReadersCostsNoHonestHostItsSeat` in `internal/keeper/tests/reads`.

## Known issue
By arithmetic it takes uplinks of about 4 Mbit/s or less at the default deadline. No file was lost. Serve a popular file through gateways: twelve with 100 downloads each moved no seat.
