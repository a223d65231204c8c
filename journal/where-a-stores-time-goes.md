# Where the time of a large store or restore goes

- **Problem.** Stores and restores missed most of their goals on links, in runs whose test bed had three to eight cores.
- **How we looked.** `drill links --timeline 1s` samples the kernel's count of each link, and each host's processor time. It also times an idle link, which shows when the test bed itself is late.
- **Result.** On 100 Mbit/s the link is the limit, and the misses were the test bed's. On faster links machines mostly wait: for windows, and in the first two seconds for round trips.

## The table
One machine of 32 EPYC cores, but five for the first column. Hosts have 100 Mbit/s, round trips are 60 ms, and packets have 9,000 bytes above 100 Mbit/s. Each column is one run, with the code of 91871831,
but the third, which has the new rule for parts. No run had more than 480 hosts. **Disks were in memory, so no time on disk was measured.**

| | store 256 MiB, 100 Mbit/s | store 256 MiB, 1 Gbit/s | store 2 GiB, 1 Gbit/s, 200 hosts | restore 256 MiB, 1 Gbit/s | restore 1.5 GiB, 10 Gbit/s, 60 hosts |
|---|---|---|---|---|---|
| took, s | 26.1 | 9.6 | 42.7 | 4.0 | 9.9 |
| the limit, s | 22.5 | 4.2 | 17.3 | 2.2 | 2.2 |
| which is | the uplink, less headers | 24 hosts' downloads, at 0.195 bytes a byte each | the uplink | the downlink | 60 hosts' uploads |
| half, 90% and all hosts had begun, s | 2, 3, 3 | 2, 2.5, 2.5 | 7.5, 27, 30 | 1, 1.5, 1.5 | 2, 2, 6 |
| and had all their bytes | 25, 26, 26 | 9, 9, 9 | 27, 42, 42 | 4, 4, 4 | 9.9, 9.9, 9.9 |
| steps of the samples, s | 1 | 0.5 | 1.5 | 0.5 | 2 |
| until the 90%, the operator's link was sending | 87% | 24% | 43% | 55% | 13% |
| the median host's, up; down | 14%; 17% | 38%; 48% | 9%; 10% | 24%; 0 | 24%; 0 |
| the busiest host's | 14%; 17% | 40%; 48% | 25%; 31% | 34%; 2% | 44%; 2% |
| the median host computed, of a core | 9% | 22% | 6% | 5% | 5% |
| the rest was waiting for | the uplink | the window | the window, and other parts | round trips | the budget of batches |

**There is no tail among hosts.** A group's hosts end together, since a window ties them. Those that were last had the last part.

**The phases of a lone store,** on the machine of 32 cores, are about: 1.0 s for the search for secrets, meeting a keeper and the first pass; 0.7 s for the offer, handshakes and heads; the stripes; and 0.5 s for proofs and the commit.
A restore spends its first second on the keeper, the hosts' handshakes and the last stripe, before its window begins to open.

**One stripe,** by a throw-away trace of the client, with 1 GiB, 160 hosts and 1 Gbit/s. The median and the slowest hundredth, in ms:

| | to its relay | then to half of the hosts | then to the last | the window was full |
|---|---|---|---|---|
| the first part, which began alone | 203; 582 | 95; 277 | 69; 522 | 86% of the time |
| the second, beside three others | 246; 724 | 110; 352 | 115; 757 | 91% |

The slowest stripe holds the window of 64. In those runs the busiest host's download was 85 to 97% full and dropped packets. Among 160 hosts about two are expected in three of four groups, which allows each such group 20 MB/s. They got 16 to 18.

## What each change gained
Single runs unless a median is named, which is of three that alternated with 91871831.

| change | by itself |
|---|---|
| Parts begin by the pace of those that are sending | 2 GiB on 1 Gbit/s: 39.7 to 50.3 MB/s. The test bed got more queues at the same time, so that is an upper bound |
| A relayed file gives back its share of memory | 600 MiB of mixed files on 1 Gbit/s: 30.5 to 39.7. Six files at a time, of 10 MB and 2 s each, had been the limit. That run also had the failed change below |
| A host in several of a client's groups relays last | Not shown: the hypervisor kept cores waiting for 143 and 208 s in both runs, which gave 36 and 48 MB/s. By count it takes a fifth off that host's download |
| 48 batches ahead, not 24 | On 10 Gbit/s the best seconds went from 225 to 360 MB/s. 1 GiB came at 197 with its start, where 1.5 GiB had come at 163. On 1 Gbit/s nothing: medians of 66.3 and 66.0 |
| Less garbage, and 192 small files at once ([B3490](bugs/b3490-a-restore-took-three-times-its-memory.md)) | Small files on 1 Gbit/s: medians of 56 and 66 MB/s, at 454 and 192 MiB |
| Fewer first stripes after a slow opening | 8 MiB on 1 Mbit/s end in 138 s: see [B3140](bugs/b3140-a-relayed-store-starts-slowly-on-a-slow-uplink.md) |

On 100 Mbit/s the medians of old and new were 9.67 and 9.72 MB/s with six cores, where three cores had given 8.6.

## What failed, and wrong guesses
- **Sending a stripe without `100 Continue`** took 55 ms off its way, and gave 24.0 to 25.7 MB/s. But when the uplink fell in mid-store, a seventh of the runs sent 1.2 to 2.1 bytes a byte, against none without it. It was taken out. The cause may have been [B3491](bugs/b3491-a-late-stripe-made-the-uplink-seem-fast.md), which was found later.
- **Counting a fetch for 5 MiB until its size was known** held a list to 16 look-ups at a time, and to 23 MB/s.
- **We took the test bed for the limit at 1 Gbit/s,** as one core took in all packets. With 16 queues an idle link's median round trip stayed at 62 ms (its p99 was 241), and packets of 32,000 bytes gave 49 MB/s against 47.
- **Keeping clients to few tickets while their own timers ran late** did nothing for fetches in a flood.

## What stands in the way
- **One part cannot reach 70 MB/s.** Its hosts' downloads allow 63, or 42 with the 2.2 s before and after. A window of 128 blocks might bring 26.5 to about 33 (estimated), for twice the memory on each host. [One of 96 later gave 35](a-wider-window.md).
- **Several parts need groups with few hosts in common,** and a file's hosts follow from its content, so that copies meet. The one run with 480 hosts had a late test bed, so the rate without overlap is not known.
- **A restore on 10 Gbit/s** has 280 ms for each batch of 2 MiB, so each 100 MB/s takes 28 MB of batches, and P122 bounds the command. It also needs 1.5 s to get going. A gateway and `Get` read one part at a time, at 80 to 97 MB/s.
- **A restore on 100 Mbit/s** receives 1.08 bytes for each, and loses the first second. Its requests are still not paced.
- **The processor.** A large store on loopback still takes 25 CPU-seconds a GB, and its profile is flat. The largest part, about a fifth, is hosts reading their slots back for the fingerprint.
  To sum them as they arrive, a ticket must carry the seed, and nobody has shown that to be safe.
- **A paused leader of etcd** costs an election of 1.5 to 3 s. We take the worst run, of 6.5 s, for a split vote, but did not trace it.
