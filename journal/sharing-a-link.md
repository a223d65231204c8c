# Sharing a host's link between proofs, reads, stores and repair

- **Problem.** Under a plain rate limit, repair traffic delayed everything else. In a light storm the p99 of fetches rose tenfold, and an
  honest host lost a slot.
- **Options.** Strict priorities or weighted fair queueing. Where the volunteer gives no limit, search for the link's speed or measure it.
- **Choice.** Weighted fair queueing in small pieces, paced just under the link's speed. An unknown speed is measured from the kernel's
  counts while a queue stands.
- **Figure.** On a saturated link of 1.5 Mbit/s the median ping went from 1,735 ms to 79, and repair kept 78% of the upload.

## The problem
The first version had a plain rate limit: first come, first served, at 100% of the limit, in chunks of 64 KiB. In a light storm (40 hosts on
1.5 Mbit/s, Reed-Solomon) fetch p99 rose to 10 times calm, and an honest host lost a slot. Packet headers were not counted against the
limit, so the real queue formed in the kernel, where a proof waits behind everything.

## How it was measured
`BenchmarkStorm` in `internal/host/link` caps one host both ways with `tc htb` (1,500-byte packets, BBR, a queue of 250 ms, or
1 s at 1.5 Mbit/s). The host sends to 16 rebuilders and pulls 32 streams from 16 helpers, while it is pinged and asked for
8 KiB three times a second. Each figure is one run of 30 s after 20 s, on a machine that others kept at a load of 40 to
100, so small differences are noise. There is no delay on the path, as this kernel has no `netem`.

| Mbit/s up / down | | repair, % of limit up / down | ping, ms: median / p95 | 8 KiB read, ms: median / p95 | dropped coming down |
|---|---|---|---|---|---|
| 1.5 | plain | 88 / 82 | 1,735 / 5,274 | 6,114 / 7,802 | 40% |
| | **now** | 78 / 84 | 79 / 352 | 129 / 598 | 0 |
| 10 | plain | 84 / 94 | 250 / 700 | 434 / 1,436 | 33% |
| | **now** | 84 / 86 | 17 / 49 | 23 / 57 | 0 |
| 4 / 40 | plain | 70 / 88 | 209 / 419 | 551 / 1,024 | 9% |
| | **now** | 62 / 91 | 10 / 25 | 30 / 44 | 0 |
| 100 | plain | 42 / 94 | 222 / 246 | 220 / 246 | 0.7% |
| | **now** | 89 / 90 | 5 / 16 | 9 / 22 | 0 |

At 1.5 Mbit/s the short reads themselves take 8% of the upload, and 8 KiB needs 46 ms on an empty link. With four long
reads added at 10 Mbit/s, reads settle at 27% and repair keeps 59%, and the short read takes 40 ms.

In the light storm, an early form of this scheduler beside the plain one (one run each, at the same time) gave a fetch p99
of 1.2 s against 7.3 s, a heal time of 52 s against 57 s, and no slot taken from an honest host. That was still 2.8 times
calm, from about 50 fetches, and the aim is 2.

## The choices
**Weights, not priorities.** Five classes of traffic share each direction by fair queueing, so none starves and none leaves the link idle. A
fixed weight cannot give a read most of the link *and* leave repair most of it under heavy reads. So reads may burst: they take about four
fifths of the link for up to 11 s, and then fall back to their guaranteed share. A read's first 32 KiB are a class of their own.

**Small pieces.** A chunk of 64 KiB occupies a link of 1 Mbit/s for half a second. Calls are now cut into pieces that take 4 ms of the link,
and are at least two packets long.

**Count what the kernel counts.** My first guess was one acknowledgement for two packets, 2.3%. The kernel showed 5.2% at
1.5 Mbit/s, 3.2% at 10 and 1.9% at 100, because each pause after a piece costs one more. Together with part-filled packets
that used up the whole margin: the wire ran at 99.9%, and a queue that had once formed never drained. Acknowledgements are charged to the
*other* direction, which on a 4 / 40 link is a large part of the upload.

**Narrow receive windows on slow links.** Reading slowly holds a sender back only once its window is full, so all windows
together are a burst. At 10 Mbit/s the median ping was 135 ms with the system's windows and 62 ms with windows of 15 ms of link each;
in a later, gentler set-up 24 ms with 15 ms and 1 ms with 5. Too narrow fails too: windows of two packets got only 65% of
1.5 Mbit/s. They are now 8 ms and at least three packets, and from 65 Mbit/s up they are left to the system.
`TCP_NOTSENT_LOWAT` is set so that paced bytes do not pile up and leave later; its gain was not measured apart.

## What did not help
What remains is the download's queue at 1.5 Mbit/s, where 32 windows of three packets are already 0.7 s of link. The table gives the mean of
that queue under each idea, against 240 to 335 ms with none of them:

| idea | queue |
|---|---|
| charge a window to the pacer before sending the request that will fill it | 322 to 432 ms |
| serve the streams in random order, as their windows might be opening in step | 304 ms |
| let a stream read one, two or four windows at a turn | 179 to 212 ms, but at 100 Mbit/s short calls slipped through unpaced |
| Reno instead of BBR (on top of the first idea) | 428 ms |
| charge 3%, 5% or 8% more for each byte received | 84, 62, 28 ms |

I had looked for bursts, and the cause was once more a wire at 99 to 100%: a window that is mostly shut gets probed, and its
data resent. I kept the extra charge of 3%.

## Finding a limit that nobody gave
Our first method was a search, which raised and cut the pacer's rate. It has been [replaced](#measuring-it-instead).

A rate alone cannot tell a full link from a slow peer, so the sign of a full link is a standing queue. Until there is one, nothing is paced.

I first timed a TCP handshake to a keeper, which gives the two directions' queues as one sum. The host cut both and raised them one at a
time. That passed its simulation and failed on the kernel: the direction that was not congested was cut again whenever the other had a
queue, and stayed at 5% to 70% of its link. Then we had the keeper reply with its clock's time, which splits the sum into two one-way
delays, and each direction has a simple search of its own. The handshake remains as a check that the delay is not a wait for a CPU.

| Mbit/s, not told (30 s, after 25) | found, % up / down | repair, % up / down | ping, ms: median / p95 |
|---|---|---|---|
| 1.5 | 79 / 86 | 78 / 66 | 231 / 575 |
| 10 | 96 / 92 | 85 / 89 | 46 / 268 |
| 4 / 40 | 110 / 100 | 70 / 87 | 13 / 74 |
| 100 | none needed / 96 | 90 / 85 | 5 / 39 |

With no limits given, the light storm at first did not heal at all, with either scheduler. The keeper took such hosts for
fast ones, and gave up on each rebuild before it could end. It now goes by the limits as the host finds them. The storm then
healed in 0.87 of the deadline (one run, on a later build), with fetch p99 at 5.8 times calm. Giving the limit is still better.

On a slow link the search overshot. A test failed in one run of five under the race detector, which shuffles goroutines that wake at the
same simulated instant. At 1 Mbit/s a queue counts only from 66 ms, and 3% too much adds 30 ms in a test of a second. So a raise that went
too far seemed safe, and the step was doubled twice, up to 1.14 of the link. In simulation, on 100 links of 1 to 1.2 Mbit/s that began at
different moments:

| | mean delay, ms: median / worst | share of the link, median |
|---|---|---|
| before | 38 / 103 | 0.963 |
| raises grow by 1.4, not 2 | 48 / 135 | 0.975 |
| a raise is watched for longer, the smaller it is | 37 / 108 | 0.964 |
| raises stay small up to the last one that failed | 43 / 62 | 0.979 |
| once a small raise has failed, each is watched until 3% would show (e485f6d) | 36 / 55 | 0.964 |
| **the same, but only within a tenth of the rate that failed** | 37 / 79 | 0.963 |

I had expected gentler raises to help. They keep the link longer at a rate just too high, where the queue creeps up unnoticed.

We took the variant that did best in the simulation, and it was a mistake. In `drill storm --true-weight --unconfigured`, with 5% gone at once:

| | stores acknowledged (bar 0.25) | heal time |
|---|---|---|
| the search as it was | 0.52, 0.63, 0.49 | 1.21, 1.40, 1.36 |
| e485f6d | **0.15, 0.19, 0.11, 0.09** | 1.45, 1.39, 1.28, 1.44 |
| raises stay small | 0.39 | 1.44 |
| only near the rate that failed (abe6951) | 0.48, **0.14** | 1.52, 1.33 |

We kept the last row on the strength of its first run, and its second showed that nothing was fixed.

## Measuring it instead
Only then did we log what the hosts were finding. **The search was wrong both ways.** In the calm, a burst of traffic was enough to raise
the estimate, and no queue formed to bring it down: the median host reported 1.41 times its link, so keepers would have admitted far more
than they could heal. In the storm it sat at 0.86 to 0.91, between cuts. There the forecast was about 2m55s to 3m25s against a deadline of
3m, so a few hundredths decided whether stores were refused. Our next idea, to report the highest recent rate that had caused no queue,
would have made that overestimate permanent.

A search is needless. While a queue stands the link is carrying all that it can, and the kernel counts that. From one storm's delay probes,
as % of the true link:

| over half a second with a queue at both ends | lower quartile, median, upper: in the calm | in the storm |
|---|---|---|
| up, as the pacer counts | 44, 86, 96 | 76, 86, 94 |
| **up, as the kernel sent** | 88, 97, 101 | 86, 95, 104 |
| up, as acknowledged | 85, 97, 101 | 81, 92, 101 |
| down, as the pacer counts | 22, 80, 99 | 71, 81, 93 |
| **down, as the kernel received** | 19, 98, 99 (a quarter were slow hosts) | 91, 97, 99 |

So the capacity is now the upper quartile of the last 16 such rates, and it is what a host reports (88f48f5). The pacer holds to it, less
whatever drains a standing queue in two seconds. To find a link that has grown, it offers a quarter more until a queue shows, which on a
full link is the very next delay probe, and then rests for 15 s. The mere lack of a queue never raises the estimate, and there are no steps
to tune.

| unconfigured, 5% at once, 15 helpers | found up, median host: calm; storm | stores acknowledged | heal time | fetch p99, times calm |
|---|---|---|---|---|
| the search (abe6951), seeds 4 and 5 | 1.41; 0.88 | 0.50, 0.49 | 1.51, 1.53 | 2.16, 2.95 |
| **measured** | 1.03; 1.01 | 0.99, 0.97 | 1.18, 1.16 | 2.07, 2.04 |

In the simulation above it has a delay of 32 / 38 ms, and 0.972 of the link. On the kernel, beside the first table of this section, on a
busy machine:

| Mbit/s, not told | found, % up / down | repair, % up / down | ping, ms: median / p95 |
|---|---|---|---|
| 1.5 | 101 / 99 | 87 / 81 | 76 / 319 |
| 10 | 100 / 100 | 87 / 88 | 22 / 62 |
| 4 / 40 | 105 / 100 | 67 / 92 | 14 / 99 |
| 100 | none needed / 100 | 81 / 91 | 13 / 163 |

A reviewing model then drove the rate down with a queue from other traffic that came and went, as a video in the same house would cause. Each time
that the queue returned, the rate was halved again, down to 2% of the link. The lower bound on the rate now stays fixed until there has been
no queue for 10 s (169e228).

What is left:
- Such a queue that stands for 5 s in exactly every 16 keeps in step with the pacer's attempts to go faster, and still drives the rate down
  to 3% in a quarter of an hour. 34 other rhythms, and random ones, left 42% or more.
- A host that sends only a trickle behind somebody else's queue reports that trickle for five minutes.
- macOS and Windows have no kernel counts, and use the pacer's. With those, a 2 / 40 link's upload was found a quarter too high.
- Traffic that stays on the local network is counted too, and may inflate the rate. That was not tried.

## Not known
- Narrow windows under real delay. By arithmetic, 32 streams fill the link up to a round trip of 250 ms, but a lone copy from
  one host does not: at 100 ms it gets about a sixth of a 20 Mbit/s link.
- 1 Gbit/s holds in simulated time. Under `htb` here it gave 90% down but only 55% up (68% without `TCP_NOTSENT_LOWAT`), and
  the plain limit 33%, in runs of 4 s. I have not found out why.
- macOS and Windows build, and were not run.
