# Stand-ins by queue

## The problem
After [whole tiles](whole-tiles.md), the plan was to choose stand-ins by helpers' queues and to hedge only on silence. A model gave that 0.04 to 0.05 of the deadline, if wasted bytes fell from 8% to 3%.
A temporary trace of every request showed that **hedging wasted only about 1%,** both in the storm test of `gather` and in the simulator's storm. So the gain in time is small.
The trace and the new tests did show four faults:

- A host serves 48 rebuilders' reads at once, and with whole tiles up to 100 are asked of it. It reported only those that it served, so all full helpers looked alike.
- A request that waited for one of those turns was judged as if its helper were sending slowly, and was hedged.
- A host with a slow link was chosen whenever its queue was short. Many rebuilders saw that at once, and it held up their batches.
- Fifteen helpers that withheld, and said that they were idle and quick, were asked before the honest ones even after they had stalled.

## The rules now
- A host's queue includes the reads that wait for a turn.
- A queue counts only by how much longer it is than the median one. At twice that a helper loses its lane to a stand-in. A short queue is worth nothing, so neither is a claim to one.
- A helper's silence is measured against the time of other replies, in the batch or lately, and of one second at least. It is late at three times that, and is done without at six.
  Nothing that it says, not even that the read is queued, gives it more time.
- One that has stalled goes behind every host that has not, whatever they all say. If it must be asked again, it gets only as long as the others take.

The rule on pace stays, since only it finds a host that is slow and does not know.

## What each change gained
These are `-storm.target`, once each. The heal time moves by 0.02 with whether a slow host takes one of the last shelves, which needs half of this short storm.
So the better guide is the use of the uploads from the 5th to the 65th second, by a temporary meter.

| | uploads in use | heal time | lanes that were hedged, of 71,000 | read for a byte sent |
|---|---|---|---|---|
| whole tiles, and helpers with no limit on turns | 0.880 | 0.70 | 547 | 2.82 |
| that, with a stand-in at twice the median's cost; at 1.4 times | 0.898; 0.902 | 0.69; 0.69 | 452; 394 | 2.90; 3.29 |
| at 1.4 times, and queues polled anew every 1.5 s | 0.894 | 0.69 | 363 | 3.23 |
| six tiles ahead and not four, in the same memory | 0.874 | 0.69 | 553 | 2.72 |
| **before:** whole tiles, and 48 turns | 0.869 | 0.69 | 564 | 2.73 |
| the new rule on silence, and repeated lateness no longer multiplies | 0.842 | 0.72 | 1,037 | 2.83 |
| that, on disks that take no time | 0.926 | 0.69 | 784 | 2.82 |
| on hard disks, and only long queues count: from 3; 2; 1.4 times the median | 0.853; 0.846; 0.857 | 0.71; 0.72; 0.71 | 924; 951; 912 | 2.85; 2.98; 3.48 |
| **kept:** from twice, and lateness multiplies again | 0.883 | 0.69 | 425 | 2.94 |
| before, where slow hosts know that they are (`-storm.told`) | 0.874 | 0.71 | 360 | 2.76 |
| kept, likewise | 0.896 | 0.71 | 176 | 2.79 |

So links are 1 or 2% fuller, and the heal time of this short storm does not show it. A storm at the target is 15 times as long. At 0.88 of the links, and with no tail, it would take 0.63.

| seconds for a rebuild that takes 2.1, with helpers that withhold | 7 of them | 15 |
|---|---|---|
| before | 7.5 | 34 |
| now | 5.5 | 15 to 22 |

## On slow links
`drill storm --sim --target --hosts 40 --random 0.05 --over 0 --restores 2 --calm 0.35 --slow-untold=false --seed 1` took 100.2 s before, and 100.4 s after. Seed 2 took 106.3 and 106.6. The traces of both show this:

- From the first order to ten seconds before the end, the median upload is at the pacer's limit, and the mean at about 0.88. Slow hosts and the liar allow 0.89 to 0.92. No choice of helpers can gain much.
- Hedges are under 1.5% of the shares. Rebuilds that keepers cancel in mid-storm are about 2%.
- The link charges a share 1.17 times its bytes, for headers, acknowledgements and the pacer's margin. [Readers' latency](asking-as-the-link-has-room.md) is what that buys.
- The first order comes after 4 to 8 s.
- The last shelves to end are single files of 1.4 MB, which were ordered 20 s before. Shelves of small files, ordered after them, take 5 s. In those last seconds links are still full, apparently with the liar's shelves.

On seed 1 the slowest restore kept 0.96 of its link before, and 0.70 after. On seed 2 it kept 0.90 and 0.92. In the calms, with no repair, it kept 0.73 and 0.75, and 0.65 to 0.95 in other runs.
So a few runs cannot tell a cost from chance, and the same goes for the fall that was seen with whole tiles. No cause for that was found.

## The readers' storm
`drill storm --sim --readers --hosts 32 --weight 1.5 --random 0.1 --calm 0.3 --slow-untold=false --fetch-share 0.04 --seed 1` gave a fetch p99 of 1.8 times calm, so the simulator does not show the 13 times that processes did.
It does show the wasted shares. Rebuilds that were cancelled took 331 MB, of which 64 before the loss, and those that ended took 364. Hedges took under 10.
Many were cancelled together after 4 to 15 s, as when a host that reboots comes back. Others were duplicates: one shelf of 6.8 MB was rebuilt by five hosts at once, and the first of them finished.

## Wrong guesses
- That hedging was the waste. The model's 8% was mostly cancelled rebuilds, and the liar's shelves.
- That the memory of repeated lateness could go. It is all that keeps rebuilders from a slow host that does not know it.
- That the simulator's storm could be run with a short calm, or with slow hosts that are not told. A new keeper's first proofs then fill the links, and it orders and cancels the slow hosts' shelves many times over.

## Not done
A host could report how long its replies take, and not only their number. That would show a slow disk or an unknown link to a rebuilder that has never met it. But slow rebuilders make a helper's replies slow too.
