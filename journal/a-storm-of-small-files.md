# A storm of small files, byte by byte

- **Problem.** `drill storm --true-weight --link 1200kbit --liar --random 0.05 --over 0` took 1.16 to 1.23 deadlines, against a floor of 0.45. Keepers took a fifth of the uploads, and nobody knew for what.
- **Options.** Rarer probes, or shorter ones; fewer tests of the keeper's link, and fewer inventories; an earlier start; smaller pieces; another order of repairs.
- **Choice.** All but rarer probes and another order.
- **Figure.** Three fresh seeds took 0.92, 0.92 and 1.03, and keepers a seventh of the uploads. The last missed the deadline by one slot; [later runs](#the-straggler) are below.

## How we knew
A temporary build logged every call's path and bytes, every request of every race, and every move. A script sampled the links' counters, and three seconds of packets.
These are shares of the 95 live uploads, from the loss to the last heal.

| | before | after | |
|---|---|---|---|
| shares that were needed | 0.40 | 0.50 | |
| other shares: hedges, extra moves, probes and the liar's shelves | 0.03 | 0.03 | |
| headers, acknowledgements, resends and handshakes between hosts | 0.08 | 0.09 | a fifth more goes through. A reply has 37 KB, and every second one has a new connection |
| proofs | 0.105 | 0.10 | |
| read probes by hosts | 0.031 | 0.020 | most of the rest is from before the storm was noticed |
| read probes by the keeper | 0.046 | 0.007 | |
| inventories | 0.011 | 0.002 | |
| pings, and tests of the keeper's link | 0.009 | 0.003 | |
| checks of progress, orders and polls | 0.004 | 0.003 | |
| operators | 0.09 | 0.08 | |
| unused | 0.16 | 0.14 | 0.04 is what five slow links lack, and 0.04 the wait for the first order |

## A storm made work for itself in three ways
- **Probes ran out of time behind the rebuilds, and the keeper then read the same bytes again.** A routine probe reads a batch of two files three times over, up to 1.5 MB. In a storm it now reads one stripe of each,
  but only where whole batches would take over a hundredth of a typical link. At the default deadline that is under 1 Mbit/s. To probe less often would have saved as much, and left a host that withholds unseen for the whole storm.
- **Every refused or cancelled order tested the keeper's link,** with 24 KB from each of 32 hosts, as often as every two beats. The shorter the deadline and the smaller the swarm, the more that weighs:
  up to a twelfth of the uploads of 40 hosts at 2 Mbit/s, with a deadline of a minute. Now only a move that may have missed its host starts the test.
- **A shelf under rebuild brought its host's next inventory forward.** Every host has one, so there were 978 inventories where 179 were due.

The storm of 40 hosts that [had not been traced](latency-in-a-storm.md#on-fresh-seeds-and-what-it-costs) went from 1.48 deadlines to 0.96, and its uploads to keepers from 0.14 to 0.02. That is one run of each on three quiet cores, with all the changes below:
`--target --liar=false --hosts 40 --deadline 1m --restores 1 --random 0.05 --over 0 --fetch-share 0.04 --calm 0.7 --seed 1`. Its helpers still send 1.57 bytes for each one lost, and we did not find out why.

## Resends
The pacer sent two packets at a time. With two in flight, Linux sends the last again after twice the round trip, and a passing queue on a slow link is longer than that. With one in flight it waits 200 ms more.
Pieces of one packet took the resends from 8% of the bytes between hosts to 1.5%, though the second capture also had the change of row 4 below.

## What each change gained
Each row is one run of seed 1, with a shorter calm, on seven cores of a busy machine. Each had a fresh fill, so the loss differs. Row 1 shows how far like runs differ.

| | | heal | MB lost | wire bytes a lost byte | uploads to keepers |
|---|---|---|---|---|---|
| 1 | as found, twice | 1.17, 1.10 | 1,155, 1,139 | 1.49, 1.39 | 0.18, 0.19 |
| 2 | brief probes, fewer tests of the link, fewer inventories | 1.06 | 1,153 | 1.36 | 0.16 |
| 3 | and pieces of one packet, no wait for slow probers, and shorter proofs | 1.00 | 1,120 | 1.32 | 0.15 |
| 4 | and [requests that wait for room](asking-as-the-link-has-room.md), fewer spares for readers, and the two changes to the tail | 0.91 | 1,170 | 1.29 | 0.14 |

The changes within a row were not timed apart. The first table has the bytes of each.

## The start and the tail
- **Noticing** took two beats of silence, two for others to confirm it, and up to two more if one of the five probers was slow. The probe now begins after one beat, and ends once most probers agree.
  The first order came after 5.7 s and not 7.9, and after about 4 s in the target's storm. The first attempt took 10 s. We think that the early probes of merely slow hosts had taken the one round that may run, so they have their own.
- **The liar's shelves** can wait only two thirds of the deadline. They then began on every idle host, just as the last lost shelves needed the helpers. Once all of those have begun, they now yield on the links.
- **A helper that dies in mid reply** was excused by its pace so far, until the other fifteen had long finished. It is now replaced once its silence is four times its longest pause.
  A silence of a third of its due alone, which we tried first, wasted over a tenth of the bytes in `TestAStormKeepsLinksFullOfUsefulBytes`.

## A region is no matter of order
We had expected it to be. In one run of `drill storm --target` after row 2, the five hosts' shelves had healed so many seconds after each host's loss:

| lost at | half of the large ones | 97% of them | the last |
|---|---|---|---|
| 0 s | 32 | 57 | 73 |
| 10 s | 37 | 57 | 70 |
| 20 s | 48 | 56 | 70 |
| 30 s | 56 | 61 | 62 |
| 40 s | 57 | 60 | 63 |

The uploads were full from 7 s to 92 s, and the last host's shelves ended with the storm. So no order beats the time for a loss at once, less the third of a deadline over which the region leaves.
The worst shelf of each of the first three hosts had lost a helper, to the same region. To ask no helper there would cure that, but after a random loss it would call on many more stand-ins, which read sixteen times what they send.

The region was not timed again with the rule for such helpers. Two tries, on a machine whose load was over 170, left the links half idle and took 0.95 and over 1.3.

## On fresh seeds, and what was not kept
Three storms ran side by side on a quiet machine, with `--calm 0.6`. Seeds 411055323 and 131405514 took 0.92, with 1.29 and 1.31 wire bytes for each byte lost.
Seed 553680184 had healed all but one of its 3,532 slots by 0.94, and that one at 1.03. We have no log of it.

That build was 66db0c31 with one more rule: in a storm, a slow host gets no extra move before a seat's third step. Slow hosts are the only idle ones, so they get nearly all extra moves, and win about one in ten.
The rule showed no gain against row 4, and may be what left that slot without a rival, so it was not kept; it is commit cce86241. The other suspect is the liar's shelves, which by then keep every host busy.

## The straggler
We could not make it happen again, but row 4's trace has a cause that fits. Once the last lost shelf has begun, the liar's shelves begin on every host, the largest first, with about 15 s of work for each.
A lost shelf that then needs another host finds none, and the straggler was 16 s late. So those shelves now leave an eighth of the hosts idle until the lost ones have ended.
The eighth is of the hosts that are idle or have our own moves, so hosts that merely say that they are busy cannot hold the liar's shelves up.

With that rule, before 8a06d532, two fresh seeds took 0.91 and 0.94, on eight cores each with `--calm 0.15`. In both, the last nine shelves ended within 2 s.
At 2e387c57, seeds 201972159, 130933838 and 870700101 took 1.23, 1.23 and 1.33, with 1.43 to 1.47 wire bytes for each byte lost.
Meanwhile the virtual machine's cores waited 3,935 s for real ones, and ran for 7,181. In the quiet runs they waited 53 s.
To tell that from a regression, three more fresh seeds ran at e550b32a, whose repair is the same: 600781994, 477937483 and 388043685. They took 0.92, 0.92 and 0.93, against a forecast of 0.95, and the cores waited 275 s.

## The bottleneck now
Bytes. Ordinary uploads run at 0.90 to 0.98. Proofs and operators take 0.18 of them, and the wire adds over a quarter to each share.
Of that, about 17,000 handshakes and a permit of 430 bytes in every request could be halved, for perhaps 0.02 of the deadline. For 0.8, proofs would have to be rarer.
