# The storm on real machines

- **Problem.** On one machine the storm's packets have no delay, and its disk is a cache. We did not know whether heal time survives real
  round trips and slow disks.
- **Options.** We ran it on 100 machines, once with warm caches and once with cold, capped disks.
- **Choice.** The links, and not delay or disks, are the limit, so repair must send fewer bytes. Hosts also turn off read-ahead for proofs
  of large slots.
- **Figure.** 1.02 of the deadline, and 1.10 with slow disks, against a bar of 0.8. One run each.
- **Since then.** The default code has [one more helper](one-more-helper.md), and so sends fewer bytes.

## The problem
A helper reads eight bytes from its disk for each byte that it sends. On one machine neither that nor a round trip costs anything.

## The runs
100 one-core virtual machines with a host each, three keepers, and the product at `c46512b`, driven by
[the drill's commands for many machines](../cmd/drill/doc.go). Links were capped from outside at 2 Mbit/s each way,
with packets of 1,500 bytes. Hosts and restores were 80 ms from each other, and 40 ms from keepers and the other operators. With a deadline
of 3 minutes, a host held 306 MB: 6.8 deadlines of its link. The traffic was that of `drill storm`, and one host lied to rebuilders. Five
machines were cut off, one after another. A slot's clock starts when its cut was ordered, which took 3 to 21 s to reach everyone.

The second run capped each disk at 3 MB/s, which is to this link as 150 MB/s is to the target's, and at 120 operations a second.
It also dropped the page cache every few seconds.

| | warm | cold, slow disks | bar |
|---|---|---|---|
| time over which the five hosts left | 60 s | 76 s | 60 s |
| **heal time**, of the deadline | **1.02** (183 s) | **1.10** (198 s) | 0.8 |
| median heal | 91 s | 97 s | |
| slots lost, and all rebuilt | 5,754 | 5,611 | |
| fetch p99, calm and storm | 0.37 and 1.20 s: **3.3 times** | 5.6 and 8.3 s: 1.5 times | 2 times |
| failed fetches | 0 | 0 | 0 |
| slowest restore, of its link | 0.82 | 0.87 | 0.5 |
| stores acknowledged | 0.99 | 0.98 | 0.25 |
| honest hosts banned, or that lost shelves | 0 | 0 | 0 |
| the liar | banned | banned | |
| largest host | 45 MiB | 46 MiB | 64 MiB |
| seconds between proofs, due every 120: median, longest | 120, 124 | **125, 188** | |

Both runs were easier than the one-machine storm in one way: the five slow hosts paced themselves to 400 kbit/s, but the least cap to
be had from outside was 1 Mbit/s. The cold run's losses came more slowly than planned, which improves its heal time by up to 16 s. In that
run two machines also lost some of their tunnels for minutes.

## What holds it back
The links are the limit. From 20 s after the first loss to the end, the 90 ordinary hosts sent at 0.93 of their cap, and eight in ten of them lay
between 0.88 and 0.99. TCP sent 0.2% of its segments twice. Delay leaves nothing idle, so no scheduler could win much.

- Even before the storm, other traffic takes 0.16 of every uplink. Restores and fetches are 0.05 of that by design. Most of the rest should
  be proofs, which do not shrink when links and deadline are scaled down: they would be under 0.01 at the target.
- Hosts received 2.22 bytes for each that they rebuilt, beyond what they received in the calm, by the kernel's count.
- So the swarm rebuilt 7.5 MB a second: a host every 41 s, while one left every 15. The last of the five had to wait for the other four.

Without the proofs' share the same sums give about 0.85. That is calculated, not measured, and still over the bar. What is left is
to send fewer bytes, which means more helpers.

**A wrong guess.** When the liar was banned, 83 s in, I took its 307 MB for the cause: a sixth host to rebuild. But the order
of repairs had done its job. Nine tenths of the liar's shelves moved after 211 s, when the storm was all but over, so they can have
cost the last lost host 20 s at most.

## Slow disks
Repair hardly noticed them: uplinks still ran at 0.89. Readers and proofs did. The disks were at 2.6 MB/s of their 3 *in the calm*, when a
host sends 0.045 MB/s, and a calm fetch took 1.4 s in place of 0.15. So that run meets the bar for fetches only because fetches were already
slow before the storm. Reads averaged 57 KB. I suspect the kernel's read-ahead, which was not scaled down with the disk, around each
challenged cell. The measuring scripts' own programs were also read again after each drop of the cache. The two were not separated. With a
cap fifty times larger neither would matter much, but a host should advise the kernel that its proofs are random reads.

A host now does, where the slots are far apart. `BenchmarkColdProofs` in `internal/host`, in KiB read for a proof:

| files of | with read-ahead | without | time without, median of three |
|---|---|---|---|
| 32 MiB | 220 | 69 | the same |
| 2 MiB | 77 | 33 | the same |
| 64 KiB | 36 | 26 | four times as long |

Turning it off for all (`7fe390a`) made many reads of what had been one, for small slots. The storm on slow disks was not run again.

## Filling
Both swarms were filled before the caps went on: 10 GB in 12 s, from nine machines. Small files are another matter; see
[the record of scale](scale-of-the-first-release.md#on-real-machines). There I first blamed the tunnels, then the keepers' lock on opening groups, and raised
the stores in flight from 640 to 1,600 for nothing. A dump of the client's goroutines showed most stores waiting for two or three
of its 24 hosts. Placement is even, so the slowest machine sets the pace, and a host says that it is crowded only when its *link* is.
