# What the storm had lost

- **Problem.** `drill storm --target --random 0.05 --over 0` had gone from 0.77 of the deadline to 0.80 or more, and most of its stores were refused. The bar was 0.77, and the aim 0.72.
- **Choice.** The drill [polls only the keepers](bugs/b5340-a-storms-polls-load-the-hosts.md). [Queued seats stay off slow hosts](bugs/b5341-queued-seats-go-to-slow-hosts.md). Hosts on slow links ask a little further ahead.
- **Figure.** 0.82 became 0.77, at worst 0.79. **About two thirds of that is the drill's own polls,** and the product heals 2% sooner. The aim is missed, and no stores were gained.

## Where the time goes
With `--calm 0.4`, on ten cores of an EPYC machine, and disks in memory. Times are seconds from the loss. The limit is the lost shelves' shares over 95 links of 2 Mbit/s.

| | f8d5595a, seed 1 | 8885f476, seed 31 | seed 32 |
|---|---|---|---|
| **heal time, by the polls** | 99.5 (0.83) | 93.4 (0.78) | 91.6 (0.76) |
| limit | 53.0 | 55.6 | 53.3 |
| *half of the hosts; 90%; the last* | | | |
| loss noticed | 3.2 | 3.3 | 3.3 |
| first order | 3.7; 3.7; 30.7 | 4.3; 4.4; 10.4 | 4.3; 4.3; 4.3 |
| last order, half | 83.1 | 84.2 | 81.6 |
| proved and seated | 90.6; 93.0; 93.7 to 96.1 | 90.8; 92.0; 93.2 | 88.6; 90.3; 91.3 |
| *until 90% had finished* | | | |
| sending; in shares | 0.82; 0.64 | 0.82; 0.64 | 0.82; 0.63 |
| uploads waited for the first request; rebuilders; another request; the disk | 0.07; 0.08; 0.04; 0 | 0.08; 0.06; 0.04; 0 | 0.07; 0.08; 0.03; 0 |
| a rebuild, typical; slowest 1% | 20.3; 46.4 | 21.8; 48.4 | 22.5; 47.5 |
| of which its proof and swap | 0.01 | 0.01 | 0.01 |
| bytes made by rivals; for the liar's shelves | 0.027; 0.063 | 0.005; 0.009 | 0.005; 0.008 |
| bytes on the wire for each one lost, until the drill saw the end | 1.30 | 1.19 | 1.21 |
| a small fetch, typical; slowest 1%, ms | 142; 333 | 173; 484 | 166; 401 |

The grace costs nothing, since rebuilds begin within it and none ends before it does. Uploads are full 2 s after the first order. From a written shelf to its seat takes 0.1 s, or 0.7 at the p99.
The last shelves are files of 1.4 MB that were ordered 15 to 20 s before. A trace of every request showed that they wait for three or four helpers whose uploads are full while most are idle.

## Old against new
These ran in turn on fresh seeds, three side by side on a machine of their own. Both builds have the new polls. A seed does not fix how much the lost hosts hold, so the last seat over the limit is the better guide.

| | before (648c28f8) | after (8885f476) |
|---|---|---|
| 5% at once: heal time | 0.82, 0.81, 0.79, 0.74, 0.78, 0.77 | 0.74, 0.75, 0.78, 0.77, 0.77, 0.77 |
| times the limit | 1.72, 1.77, 1.71, 1.68, 1.71, 1.70 | 1.67, 1.69, 1.72, 1.64, 1.66, 1.68 |
| bytes made by rivals | 0.015 to 0.027 | 0.002 to 0.009 |
| fetch p99, times calm | 11.3, 6.8, 1.5, 1.5, 1.2, 1.8 | 2.0, 1.9, 1.1, 1.2, 1.2, 1.5 |
| stores taken | 0.19 to 0.28 | 0.17 to 0.33 |
| a region: heal time | 0.48, **0.73**, 0.50 | 0.48, 0.48, 0.53 |
| fetch p99, times calm | 9.3, 1.3, 1.7 | 1.8, 1.6, **2.07** |
| stores taken | 0.51, 0.35, 0.53 | 0.55, 0.35, 0.54 |

The machine was short of processor in each build's first three storms, which are the first two at once and the first region. The 0.73 was not traced.
Only one storm of each build counts by the drill's rules. The others had under 200 calm fetches, and three of each also took under a quarter of their stores. No fetch failed, and no honest host was robbed or banned.

On ten cores of a shared machine, in turn, f8d5595a with its own polls took 0.82, 0.81 and 0.85, and 8885f476 took 0.78, 0.76 and 0.79. By the hosts' clocks that is 1.75, 1.81 and 1.73 times the limit, against 1.68, 1.71 and 1.71.
The median fetch took 137 to 156 ms before, and 162 to 173 after. The runs side by side do not show that cost.

One run with `--aged --calm 0.1` filled the hosts as the model says, with no refusal. **It took 1.00 of the deadline, against a forecast of 0.92.** Keepers took no stores in it.
Its limit was 60.3 s, so the lost hosts held about a tenth more than usual, and uploads were only 0.74 full. The build before was not run so.

## What each change gained
All have the new polls and `--calm 0.1`, in which a new keeper's first proofs still take 4% of the uploads. Like runs differ by about 0.04. The switches are in [a patch](unmerged/storm-trials.patch).

| | last seat, times the limit | |
|---|---|---|
| none | 1.72, 1.72, 1.74 | rivals make 0.022 to 0.025 |
| A. queued seats stay off slow hosts: **kept** | 1.77, 1.71 | rivals make 0.011, 0.004 |
| B. a second rebuild later, at 0.6 to 1 move left | 1.71, 1.73 | |
| a stand-in at a cost of 0.8, not 1.6; at 0.3 | 1.69, 1.72; 1.73, 1.73 | up to 5.1 bytes read for each sent, not 4.0 |
| C. both A and B, and stand-ins at 0.6 | 1.70, 1.68, 1.69 | |
| C, and a third rebuild as soon as a second | 1.67, 1.68 | kept in a narrower form, `lastPart` |
| C, and ten replies under way, not seven | 1.66, 1.66 | **nine were kept,** since ten can offer a host 1.24 of its link |
| C, and two spares for a reader, not four | 1.68, 1.69 | |
| C, the third rebuild, and paced to 0.98 | 1.65 | not kept: that pace has cost the fetch p99 before |
| with `--calm 0.4`: A and ten replies; that, and a spare for a straggler once the link is idle | 1.69; 1.73 | |

**No change to the product gains more by itself than the runs differ.** The nine replies and `lastPart` were not timed alone. Neither applies at the target's link and shelves.

## The stores
Every store is taken until the grace ends, 21 s in, and every one after that is refused: "losing a region would take 1m45s". The 94 hosts that are left forecast 0.87, and keepers admit up to 0.85.
That does not end when the last slot has healed, but only when hosts join. So the share of stores taken is about 21 s over the storm's length, and healing sooner can hardly raise it.

At ba470c3f the forecast had no `shelfPause`, which is 0.02 here. By arithmetic that left the same swarm just at 0.85. The term was [fitted to real machines](where-the-time-goes.md#the-forecast), and was left alone.
The forecast of 0.82 is now 0.05 above this storm. Only a storm on quick links could justify lowering it.

## Wrong guesses
- That the last round had slowed the product. The polls explain the loss, though ba470c3f was not run again.
- That hosts took too much work ahead, and so ended unevenly. B changed nothing.
- That more stand-ins would level the helpers. They only read more.

## What stands in the way
In mid-storm the median upload is at the pacer's limit, and shares get 0.68 of the mean one. The rest is headers, acknowledgements, readers, the pacer's margin and five slow hosts.
At that rate the shares need 80 s, and noticing takes 4, which is 0.70 with no tail and no waste. The last ten seconds use about half of the uploads. To reach 0.72, helpers would have to be chosen by all that is still to be asked of them, which only the keeper knows.
