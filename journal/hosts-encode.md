# Hosts encode, so a store sends each byte once

## The problem
A client sent each of the 24 hosts its slot: 3.84 bytes for each byte of file. `drill links` showed the uplink 92% full, and 2.9 MB/s of file on 100 Mbit/s.
No tuning could help. An operator's 670 GB took 64 hours.

## The options
Bytes for each byte of file, by count. A study by a second model drew up this table, and reached 9 to 10.7 MB/s with a throw-away patch of the last row.

| design | operator up | hosts up | verdict |
|---|---|---|---|
| direct | 3.84 | 0 | kept as the fall-back |
| each lane once | 1.92 | 1.92 | half the gain |
| 17 hosts make the other 7 slots | 1.36 | 2.48 | two hops, and only for the lane code |
| k slots, the rest derived | 1.28 | 5 to 11.5 | too much for hosts |
| a whole file to one host | 1 | 3.68 | one host's link allows 3.2 MB/s |
| **each stripe to the next host in turn** | **1** | 3.68 | one hop, even load, any code |

## What was built
The trial had fixed turns, hosts that pulled their blocks over 23 streams, a stream of hashes from the client to each host, and hosts that judged their relays.
The product turns most of that round, so that **hosts decide nothing**:
- A host opens its upload as ever, and feeds it from a window of 64 blocks. It reports which blocks it has, in 13 bytes.
- The client sends a stripe with 24 *tags* to any free host. That encodes it, and pushes each block with its tag. A tag is a hash under a key that the client shares with the one receiver,
  so no stream of hashes is needed, and a relay can lose a block but not change one.
- The client sees the whole table of stripes and hosts, and goes by what receivers say. A late stripe goes through a second relay, and then its blocks come from the client.

With turns that are not fixed, a bad relay costs a few stripes once. In the trial it cost 0.16 bytes a byte for the whole file. Any k hosts may carry all the stripes.

The slot reaches the shelf as the same bytes through the same code, and the commit and the client's challenge are untouched. So the first promise rests on nothing new.
The existing watch for stalled hosts runs on, but counts only the time in which a host has been sent its next block by the client, or says that it has it.

**Bounds on a host.** It calls only the hosts on a keeper's ticket, and only while it takes its own slot. It takes each ticket once, as tickets do not expire, and relays a k-th of the stripes and two more.
So the most that one ticket can make it send is about three times its slot, each byte of which costs the client a quarter of a byte. A window takes 8 of the uploads' 81 turns, and a stripe 2 to 6 more while it is relayed.
The client keeps to four large tickets on one host, since a refusal would have that slot sent directly.

**Giving way.** Relays' calls have the link's lowest class. A host declines while it rebuilds or serves a rebuilder, and when its `--traffic` has no room. In a storm keepers name no hosts on tickets.
`seatRate` counts a relayed ticket at 1.22 times its slot downward, and 0.96 times upward.

**Choosing.** Relaying takes about six more round trips. So a client relays if that is less than it saves on all the files that it has under way, taking its uplink for 100 Mbit/s until it has seen more.
If its hosts have private addresses and are within 3 ms, it goes directly, as processors are the limit there. If a large ticket leaves the uplink idle, and the rate suggests slow hosts or a link of over 1 Gbit/s, the next one goes directly as a trial, and the quicker way is kept for half an hour.

## Measurements
`drill links --mtu 9000`: 40 hosts and the operator on 100 Mbit/s, 60 ms, 256 MiB, disks in memory. These are single runs, with every node and the delay line on four cores of a busy machine.
Packets of 9,000 bytes keep the delay line within those cores, and take 3% less of the link than Ethernet's.

| case | MB/s | operator up | hosts to hosts | largest host, MiB |
|---|---|---|---|---|
| direct, at ba470c3f (the study) | 2.9 | 3.99 | 0 | 39 |
| `big` | 10.7 | 1.03 | 3.76 | 63 |
| `aws-cli` | 9.9 | 1.02 | 3.75 | 54 |
| `bad-relay`: one host is cut off from the others, so it also needs all its own blocks from the client | 8.5 | 1.18 | 3.59 | 54 |
| `store`: 128 MiB of mixed sizes | 9.6 | 1.05 | | |

At 1 Gbit/s, with 80 hosts, the four cores were full at 27 MB/s. A part that ran alone took 30 MB/s, which is what a window of 64 blocks allows, and a file has four under way. So the bar of 70 is not shown here.

One light storm (`drill storm --link 6mbit --weight 0.5 --round-trip 60ms --store-max 8MiB --store-share 0.05 --min-size 256KiB`) healed in 0.34 of its deadline, with no host banned or robbed.
Its large stores were relayed in the calm, and sent directly in the storm. It had too few stores and fetches to count.

## What failed, and wrong guesses
- **One stripe more or fewer for each that was quick or slow** swung between 2 and 40 stripes in flight, since stripes that begin together end together. It gave 6.7 MB/s.
  A limit of what the link has carried in ten round trips, by the best recent rate, gave 10.2.
- **One deadline for a stripe's whole journey** blamed relays for the client's own queue: a stripe arrived just before its deadline, and its relay was dropped for a minute.
  When the uplink fell to an eighth in mid-store, that cost 1.9 bytes a byte. Each leg now has its own deadline, and a stripe that nothing has overtaken counts against no relay.
- **Waiting for the last host of each stripe** let one host that no relay could reach hold every stripe for 3.5 s: 7.1 MB/s with 128 MiB. Timing it from when most hosts have theirs, and sending that host its blocks directly for ten seconds, gave 7.7.
- **A host could hang a store** by owning up to blocks and taking that back, or slow it without end by owning up slowly. It is now a host's turn whenever no relay has its next block.
- **A low `--rate` on a network with a short deadline** had hosts give up before the first stripe was whole. Such a client goes directly.
- **Timing calls to tell whether hosts are nearby** failed on full processors: loopback seemed 4.4 ms away, and a storm's fill was relayed. The kernel's own time for a connection's handshake now decides.
- **Always beginning with 16 stripes** cost a minute on an uplink of 1 Mbit/s, where all were given up just before they arrived. Waiting longer for them did not help. The first number now follows from how long the hosts took to open.
- Deciding at the offer, from the files that had been encoded so far, sent the first small files of a folder directly. Files now count from the start of their store.

## Promises
| | old words | new words |
|---|---|---|
| P117 | For `put` it counts the slots, which are 3.84 times the files. | For `put` it counts all that is sent: about the files' size where hosts relay, and otherwise the slots, which are 3.84 times that. |
| P310 | … and a bulk store over 90%. | … and a store of a large file carries 9.5 MB of it a second, or 7.5 with a bad relay. Relays that lie, stall, die or cannot reach each other cost a store only time. |

Nine tenths of the link in slots was 2.9 MB/s of file. Scenarios of the check that slowed a store with `--rate` now have lower rates, so that those stores last as long as they did.
