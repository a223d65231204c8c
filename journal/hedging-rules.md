# Which rules for asking a spare host are needed

- **Problem.** `gather` had grown some two dozen special cases for whom to ask and when to *hedge*, which is to ask a spare host as well.
  Each was added for one slow tail.
- **Options.** Switch each off in turn, and keep it only if a measurement gets worse.
- **Choice.** Two rules became one, four went, and the rest stay. `gather/lateness.go` lists those that make a request late.
- **Figure.** Among late and frozen hosts, a new client's p99 for a small file went from 1,444 to 611 ms.
- **Since then.** [One rule was added](one-memory-of-slow-peers.md#readers), for a host that lets two round trips pass.

## How it was measured
Each rule had a switch, in a copy of the tree that was not kept. With one off at a time I ran the package's tests and
`go test ./internal/gather -run Hedging -hedging`, which times 16 cases on simulated links under a fake clock. That has no handshakes and no
TCP, and sources are drawn at random, so a p99 moves by a fifth between runs. Rules that act only under load also went through
`drill storm --sim`. I expected half of the rules to go. Without most of them some figure gets worse, several by a factor of three or more.

## Kept
Times are p99. A star means that both figures are with the first form of the merged rule, below.

| rule | case | with | without |
|---|---|---|---|
| a fetch is also measured against later requests of other fetches | 200 readers, 16 hosts trickle | 3.0 s | 11.7 s |
| each late spare brings in another | the same | 3.0 s | 17.7 s |
| a fetch allows for 2 s of latency at most | the same, 500 ms away | 12 s | 21 s; 277 s* |
| a second's silence is late if our link is idle | 2 MiB, a new reader, 16 hosts silent | 2.8 s* | 21.7 s* |
| each wave of spares gets more time | a link of 0.3 Mbit/s, bytes a byte | 1.73* | 2.46* |
| one reply can raise the latency estimate only so far | 16 hosts hang in turn; three runs, so weak | 1.6 s* | 2.5 s* |
| a helper that the keeper marks as doubtful, and that crawls, is given up for k blocks | the last of 15 helpers sends 600 bytes a second | 12.3 s | 18.7 s |
| helpers that the keeper calls silent are not asked for shares | nine are | 0.15 s | 4.4 s |
| a stalled rebuild asks every source | 16 silent, a busy link, a grace of 10 s | 4.8 s | 12.6 s |
| a rebuild first asks its helpers for their load | the model of a storm in [choosing sources](choosing-sources.md), time over its floor | 1.16 to 1.19 | 1.25 to 1.26 |

Without each of five more, a test with a real scenario fails: a stalled rebuild asks one spare first, and gives a file up within the grace;
an unanswered copy is late; a slow link counts against its host; and a long fetch draws its own order of hosts.

Three stay on older figures, since a fake network cannot show them. Measuring a reply against its share of the link, and letting a short
reply finish, both save handshakes ([3.0 round trips against 5.7](far-links.md) for the first; the second has no figure of its own). Asking
16 hosts at once while links are full was worth [1.7 times calm against 3.5](healing-a-region.md) on processes, and is worth a tenth in the
simulator. Reading further ahead above 50 MB/s is about the processor, and was not tried.

## Merged
A reply that broke off was late after half of its peers' time. One that never began was late after a second and twice their time. Now both
are late after half their time, a round trip, and the time that our own link needs for one burst (a second at most).

| p99 in ms | before | half their time | all of it, no round trip | **half, and a burst** |
|---|---|---|---|---|
| 64 KiB; 5% of hosts 300 to 500 ms late, 5% frozen; a new client (calm: 65) | 1,444 | 475 | 282 | **611** |
| the same, a client that knows its link | 789 | 367 | 282 | **417** |
| one silent host, round trips of 1.5 s | 5,681 | 3,775 | 3,068 | **4,072** |
| 200 readers, 16 hosts trickle | 3,006 | 1,483 | 1,483 | **3,382** |
| 2 MiB, a third of the hosts die midway (1,654 with no such rule) | 798 | 809 | 927 | **901** |
| bytes a byte, round trips of 20 to 220 ms | 1.00 | 1.29 | 1.26 | **1.13** |
| the test that a full link of our own starts no hedging | passes | failed once in seven | fails | **36 of 36** |

The quicker forms hedge against our own queue, so the allowance for a burst stays. That leaves the p99 at six to nine times calm. To get
near twice calm, a small fetch must ask a spare or two from the start, as `earlySpares` does when links are full. I also tried calling every
unanswered request late after a second, in place of the rules for an idle link and for a copy. When the reader's link fell to 1 Mbit/s, that
moved 2.52 bytes a byte and took twice as long.

## Removed
- **Whether peers or the link had raised an alarm.** Only the link's used to start a new wave. Hosts that hang in turn took 1.4 s without
  the distinction, and 1.6 with it.
- **A second median, over finished peers only,** for the same case: 1.7 s without it.
- **Not scoring helpers while links are full.** The model of a storm gave 1.18 and 1.19 without it, and 1.16 and 1.18 with it.
- **A time limit for a silent doubtful helper.** It dated from when keepers gave up on a rebuild that showed no progress, and the usual
  timeout and the watchdog remain. It was removed on that argument, and measured only together with the rest.

One more was removed, and put back: **a cost for being late within one set of parallel requests.** No figure moved without it, and the tests passed. But
`TestAHoleAmongSilentSourcesIsGivenUpWithinTheGrace` draws its hosts' keys at random, and then failed in 25 runs of 400: the rebuild took 5.3 s of a grace of 5.
With the rule it failed in none of 400. One run of the tests was too little to remove a rule on.

## Before and after
On processes, alternately, on four cores of a busy machine. The build for "after" still had the third of the removed rules, and lacked the cost that was put back.

| | before | after |
|---|---|---|
| `drill storm --hosts 40 --random 0.05 --over 0 --round-trip 60ms --fetch-share 0.06`, seeds 1 to 3: heal time | 0.31, 0.34, 0.36 | 0.35, 0.34, 0.34 |
| fetch p99 in the storm, ms | 651, 730, 648 | 689, 654, 569 |
| wire bytes per lost byte | 2.22, 2.20, 2.28 | 2.22, 2.20, 2.20 |
| `drill links --bulk 48MiB --samples 100`, seeds 1 and 2: a restore's share of its link | 72.7%, 81.5% | 73.9%, 79.6% |
| p99 with a dying host, times calm | 1.25, 1.32 | 1.24, 1.33 |
| p99 with slow hosts, times calm | 0.93, 1.05 | 1.05, 0.92 |

In the simulator (a liar, 60 ms, 5% at once, weight 1.5, seeds 1 to 3), heal time was 0.38, 0.42 and 0.41 before, and fetch p99 446, 798 and
886 ms. With the first form of the merged rule and most of the removals it was 0.39, 0.41 and 0.42, and 461, 482 and 464 ms.

## A storm that measures nothing
To see the effect of asking helpers for their load, I used large shelves:
`--weight 3 --mean-size 2MiB --shelf-size 1MiB --link 2mbit --deadline 40s`, 5% at once, 60 ms, no liar. With the old rules, seeds 1 to 6
healed in 1.15 to 3.2 deadlines, for 2.8 to 8.9 wire bytes a lost byte. With the new it took 0.9 to 2.4, and 1.0 to 2.9 without asking for
the load. Any small change moves a seed across that whole range, so these runs favour no rule. In the one log that I read, most slots had
healed by 1.4 deadlines, about 20 took until 2.1, and two honest hosts lost slots. The bytes rise with the length of that tail, which
suggests that a few large shelves are rebuilt many times over. That is open.
