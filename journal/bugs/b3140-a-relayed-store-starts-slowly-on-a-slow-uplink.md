# B3140: on an uplink of 1 Mbit/s a relayed store loses about a minute at its start

Status: fixed.

## How it showed
`drill links --cases big --big 8MiB --operator-link 1mbit`. The first 16 stripes were all given up just before they arrived. Three such runs were stopped before they ended, so it is not known how long the store takes.

## Cause
The client takes its uplink for 100 Mbit/s until it has seen more, and sets the first stripes' deadlines by that.

## Fix
The number of first stripes follows from how long the hosts took to open (`TestASlowOpeningMakesForFewFirstStripes` in `internal/client/scatter`).
One run of that case then ended in 138 s, and sent 2.05 bytes for each. The link allows 70 s, and sending directly needs 270. Where the second byte goes was not traced.

A log of each stripe then showed that 16 were still begun, and all given up after 30 s. The opening was allowed four round trips, for a handshake, though its connections are open by then. That hid the wait for the link. It is now allowed one.

| 8 MiB on fake time, at 4 of 12 | before | after |
|---|---|---|
| 1 Mbit/s | 106 s, and 1.52 bytes for each | 71 s, 1.01 |
| 500 kbit/s | Failed | 139 s, 1.01 |
| 250 kbit/s | Failed | About 5 minutes, and 1.03 to 1.21 in 15 runs. That rest was not traced |

To wait longer for the first stripes was tried first. They then kept pings from the keeper, and all three stores failed.

## What it costs
A first ticket whose opening is slow for another reason begins with fewer stripes, for a few round trips.

## Tests
`TestAStoreOnAnUplinkOfOneMegabitSendsEachByteOnce` in `internal/client/scatter`.
