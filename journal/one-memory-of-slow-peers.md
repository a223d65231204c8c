# One memory of slow peers

- **Problem.** Some machine has always just gone silent. Fetches, stores and calls to keepers each found that out for themselves, after a fixed time, and soon forgot it.
- **Options.** Shorter fixed timeouts; spare requests from the start; or waits that follow the round trips that the process has seen, with a test that its own link is not the cause.
- **Choice.** The last. `rpc/latency` times every handshake and prompt answer, and holds who is slow or silent. Readers, [stores](stores-pass-over-silent-hosts.md) and calls to keepers all use it.
- **Figure.** With one keeper of three silent, a long `put` went from a quarter of its pace to all of it. [The results](figures-of-release-0.2.md#silent-machines) have the rest.

Unless said otherwise, figures here are single runs of `drill links` on three cores of a busy machine, with round trips of 60 ms.

## What the tracker holds
It replaced the times of keepers' last replies, the marks on keepers that were overtaken, and the readers' scores for slowness. What is not about time stayed where it was: a host's lies and
its own word on its load in `gather`, and a keeper's refusals in `api`. So did a gatherer's estimate of its link, which also sets how long probes and rebuilds wait.

The usual round trip is the third quartile of the last 32. A mean with its variance, as in TCP, was dropped on paper: one answer that is 400 ms late would raise the wait by as much.
Connecting and shaking hands each count as a round trip, so a fresh command has a sample 60 ms after it starts, and eight more before any host has sent it a byte of the file.

## Readers
A silent host was noticed once the others were done, plus half their time, plus a burst at a link's speed that a new reader takes for 2 Mbit/s. Now a short read also asks a spare when a host has let two round trips pass
without its next step (connected, handshake done, reply begun) while most others have taken one. A fresh command so replaces a silent host while the rest are still shaking hands.

| fetch p99 against calm, with 5% of hosts silent and 5% late | long-lived | fresh |
|---|---|---|
| before | 4.2 | 2.7 |
| after | 1.17 | 1.51 |

The hard part is our own link's queue, which makes good hosts look silent. On fake time (`TestHedgingFigures`, case `link-falls`: the reader's link drops to 1 Mbit/s), in bytes sent for each byte of file:

| a request counts as unanswered only if | |
|---|---|
| never (before) | 1.02 |
| nothing has arrived for half a round trip, or a later request has been answered | 1.44 |
| the same, going by the other hosts' own round trips too, and only for files of up to 2 MiB | 1.43 to 1.52 |
| **the same, and no reply is under way** | 1.02 |

Bytes come in bursts, so a full link is quiet most of the time. The limit to short files stayed, since without it eight long readers on 2 Mbit/s moved just over 1.15 bytes a byte.
A round trip and a half was dropped on paper: among hosts that are 20 to 220 ms away it would ask spares for a third of them.

## Hosts that go silent together
One run in three still gave a long-lived client 2.07 times calm ([B1303](bugs/b1303-several-fetches-found-each-silent-host.md)). I guessed that it forgot bad hosts and tried them again. On fake time it did not, in 100 s.
The slow fetches were those that first met each of four hosts, and those that began before that fetch had ended. Seven of them make the p99.

These are 60 seeds on fake time: three groups, six of their 72 hosts struck at once, and six fetches a second for the next minute. It has no handshakes, so its slow fetches are shorter than real ones.

| | slow fetches in a run, mean | most | requests for each one needed |
|---|---|---|---|
| before | 2.4 | 6 | 1.00 |
| a host is marked as soon as it is late | 2.2 | 6 | 1.00 |
| two spares from the start, for ten seconds after that | 1.8 | 4 | 1.03 |
| **both** | 1.7 | 4 | 1.03 |

On processes I ran nine seeds side by side, with three quiet cores each and 45 s after the fault. The median of their p99s went from 540 to 410 ms. One run of each build missed the bar: 2.56 before, and 2.99 after,
in a run whose stores and fresh commands were slower too. The calm p99 alone varies from 260 to 610 ms.
A spare for every short read would also cover the first fetch. It would cost an eighth more bytes for ever, and was not tried.

## Keepers
A keeper may rightly hold a call, so the client checks on it with a `Hello`. It waited ten seconds, and five seconds later the next store went back, or was referred back by another keeper.
Now the keeper has 400 ms, or four of its round trips. Then it and two others are greeted on new connections, and if only another answers, it is left. That makes 1.2 s in all, and takes two lost packets
to go wrong. One `Hello` alone would save 400 ms, but on a link that loses one packet in a hundred it would throw away a ticket every few dozen checks (arithmetic). If no keeper answers, the old ten seconds stand,
and so they do for a large file that has been sent. The client then greets the silent keeper in the background until it is back, and follows no referral to it.

A command that stores one file checks all keepers as it starts, if there are at most five. I first had that check go by the 200 ms that are assumed before any round trip. It took 1.6 s, longer than the wait that it was meant to save.

What is left is the store that is struck in mid-commit, which costs a try, 1.2 s and a second try, and the 1.5 to 3 s in which etcd elects a leader. [Both waits were shortened later](a-silent-leader.md). A calm store is 15 to 30 round trips when the keepers are 60 ms apart too.

## Where readers' bytes go
A restore asks for 1.01 bytes for each byte of file, and hosts send 1.25 to 1.30, before and after, under either code. The rest is headers, and what BBR sends again after overrunning the reader's queue
([as found before](far-links.md#a-restore-overflows-its-own-queue)). On a link of 4 Mbit/s it is 1.8 to 2.2. Bounding the reader's receive windows might cure that, and was not tried.

I did try having a fetch read only one batch at a time while others are under way, which halves the streams. These are three seeds on a quiet machine:

| a restore's bytes sent for each; its share of the link | as it is | one batch at a time |
|---|---|---|
| 100 Mbit/s | 1.31 to 1.32; 83 to 87% | 1.26 to 1.27; 86 to 88% |
| 4 Mbit/s | 1.77 to 1.86; 84 to 86% | 1.81 and 1.84; 85 and 86% |

It gains nothing where the waste is large, and its third run there did not end within the 110 s that I allowed, for a reason that I did not find. It was not kept.

A request that had lost its race used to go on for three seconds, to see whether its host was holding back. It now ends a round trip after it shows life. That was not timed alone.

In a storm a short read asks 2k hosts at once. To see what that buys, each fetch of one storm drew its number of spares at random. These are two runs of
`drill storm --target --liar=false --hosts 40 --link 2mbit --deadline 1m --restores 1 --random 0.05 --over 0 --fetch-share 0.04`, the second with a trial change to hosts' pacing.
A cell has the 23 to 61 fetches that began while the usual round trip was over 80 ms. A calm fetch took 150 ms.

| spares | bytes asked for each byte | median, ms | slowest, ms |
|---|---|---|---|
| 0 | 1.07 | 459; 666 | 1,782; 1,980 |
| 2 | 1.34 | 462; 431 | 1,036; 4,998 |
| **8** | 2.32 | 327; 287 | 500; 843 |

I expected two spares to do. But the delay is no single straggler: every host's first byte waited in a queue, 146 ms at the third quartile against 9 in the calm. So the eight stay, and they cost about 0.03 of the uploads.
They can go once hosts keep those queues short.

Two more such runs followed once hosts paced their rebuilds' first windows. First bytes still took about 100 ms there. Nine fetches in ten ended within 693 and 725 ms with two spares,
517 and 511 with four (1.67 bytes a byte), and 332 and 541 with eight. Four may do, but these runs are too noisy to say so.

## A second for a fetch, while hosts are replaced
In swarms of 200 to 1,500 hosts on one machine, a small fetch's p99 was over a second after 5% of them were killed, where its median was 3 ms. I guessed at the reader's waits of one second, and was wrong.
With 100 hosts, a deadline of two minutes and ten fetches a second, each request traced:

| seconds after the kill | the swarm's processor, of three cores | slowest fetch | slowest store |
|---|---|---|---|
| 0 to 20: the dead hosts are still named | mostly about half a core | 27 ms | 130 ms |
| 22 to 26: the grace has ended, and all rebuilds begin | all three | 977 ms | 1,473 ms |
| 26 to 56 | mostly about half a core | 66 ms | 119 ms |

In those four seconds every live host was slow, and so was a look-up at a keeper (693 ms). Links with no cap let the rebuilds run as fast as the processor allows, and all hosts share it.
So the cause is the test bed's, and hosts on machines of their own should not show it. That was not run on separate machines.
