# B1704: a host that is flooded in every way at once, or a keeper with 60 million files, can use more memory than promised

Status: partly fixed. Effect: requests.

## How it showed
A model that reviewed the known limits read it in the code and the measurements (P52, P80).

## Cause
A host's limits added up to 315 MiB, where it promises 256. No run has reached them all at once. A keeper with 60 million files was measured at 2.7 GiB, where 2.4 is promised.

## Fix
A host has fewer turns and connections, and its limits add up to 255 MiB (`host/limits.go`). One budget of bytes for all of them was not built, since each kind of read needs turns of its own.
120 readers fetched 20 MB each from 24 hosts at 20 Mbit/s, on real processes and three cores, twice with each program:

| | before | after |
|---|---|---|
| the largest host | 128 and 121 MiB | 101 and 96 MiB |
| all the fetches, of which none failed | 52 and 56 s | 53 and 52 s |
| a store of 1,500 small files | 7.3 and 7.8 s | 8.2 and 7.7 s |

## Cost
A host serves 48 long reads at once, not 96, and 64 for rebuilders, not 80. No storm was measured on real processes.

## What is left
Strangers who also stall a request on every connection add 75 MiB, by arithmetic. A worker [with 5,000 of 40,000 hosts](../keepers-in-a-storm.md#full-size) reached 4.2 GiB in a storm. Nothing was tried for keepers: `drill scale growth` at 60 million files needs more disk than was at hand.

## What was tried for the rest
With 210 connections in place of 640 the sum fits, and the expected failure passed. In one run each, 200 readers of a 4 MiB file on 24 hosts at 10 Mbit/s took 60 s, against 54.
It was not kept. Real crowds would pay for an excess that no run has reached, and a stranger would need a third as many connections to fill a host.

## Tests
`TestAHostsLimitsAddUpToNoMoreThanItsBoundOnMemory` in `host` asserts the sum, and is expected to fail for stalled requests.

## Known issue
Allow a host 384 MiB, and such a keeper 5 GiB.
