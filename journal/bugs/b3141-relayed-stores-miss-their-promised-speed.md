# B3141: with Ethernet's packets a relayed store was slower than promised, and 1 Gbit/s gained nothing

Status: open. Effect: requests. Not reproduced.

## How it showed
P310 says 9.5 MB/s on 100 Mbit/s, which one run with packets of 9,000 bytes had passed. [Three runs with packets of 1,500](../links-old-against-new.md) gave 7.8 to 9.1. On 1 Gbit/s they gave 24 to 28, as sending directly does.

## Cause
Not traced. The whole swarm and the delay line had three cores, or eight at 1 Gbit/s, so the test bed may be the limit. And a file of 256 MiB is one part, which one window of blocks holds to 30 MB/s.

## Known issue
A large store may be up to a fifth slower than promised, and a file of one part gains nothing from an uplink above 250 Mbit/s.
