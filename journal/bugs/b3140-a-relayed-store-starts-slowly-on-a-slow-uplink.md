# B3140: on an uplink of 1 Mbit/s a relayed store loses about a minute at its start

Status: partly fixed. Effect: requests.

## How it showed
`drill links --cases big --big 8MiB --operator-link 1mbit`. The first 16 stripes were all given up just before they arrived. Three such runs were stopped before they ended, so it is not known how long the store takes.

## Cause
The client takes its uplink for 100 Mbit/s until it has seen more, and sets the first stripes' deadlines by that.

## Fix
The number of first stripes follows from how long the hosts took to open (`TestASlowOpeningMakesForFewFirstStripes` in `internal/client/scatter`).
One run of that case then ended in 138 s, and sent 2.05 bytes for each. The link allows 70 s, and sending directly needs 270. Where the second byte goes was not traced.

## Tests
`TestAStoreOnAnUplinkOfOneMegabitSendsEachByteOnce` in `internal/client/scatter` is expected to fail. On fake time, at 4 of 12, that store takes 106 s and sends 1.52 bytes for each. At 2 Mbit/s it sends 1.01. The simulated network has no congestion control.

## Known issue
On an uplink as slow as 1 Mbit/s a large store may send its file twice over.
