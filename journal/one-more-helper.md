# Rebuilding from 16 helpers instead of 15

- **Problem.** A lost region healed in 0.81 to 0.87 of the deadline, against a bar of 0.8, and the helpers' uploads were already full.
- **Options.** Waste fewer bytes on the wire; or rebuild from more helpers, each of which then sends less.
- **Choice.** 16 helpers. No tuning of the wire gained more than the noise without slowing fetches.
- **Figure.** A region healed in 0.79 against 0.84. The price is that losing a fifth of the hosts takes 6.24 deadlines to heal, against 5.85.

## The problem
After two attempts at [healing a region](healing-a-region.md), it still took 0.81 to 0.87 of the deadline against a bar of 0.8, and 5% at once
took 1.15 to 1.16 against 1.15. The helpers' uploads were full, so only fewer bytes could help: less waste on the wire, or a cheaper code.

All figures are from `drill storm --true-weight --link 1200kbit`, four to seven storms at once on one 32-core machine.

## Less waste: tried, and not kept
A capture showed repair's own packets at 0.68 of all links, their acknowledgements at 0.029, and packets resent that were only late at
0.015. I expected to win most of those last two back. At a weight of 3, 5% at once, seed 2, one run each (*pieces* are the pacer's unit of
sending, and *windows* TCP's receive windows, both in packets):

| | acknowledgements; resent, % of links | heal, s | fetch p99, s |
|---|---|---|---|
| as it is: pieces of 2 packets, windows of 3 (two runs) | 2.9; 1.5 | 96, 100 | 0.8, 1.3 |
| delayed acknowledgements, and Reno, which sends a piece's packets together | 2.6; 2.2 | 97 | 1.6 |
| the same, windows of 5 | 2.5; 1.7 | 95 | 1.4 |
| windows of 3 again, paced to 94% | 2.5; 2.9 | 97 | 1.4 |
| delayed acknowledgements, windows of 12 | 2.3; 1.8 | 97 | 1.3 |
| pieces of 4, windows of 6 | 3.1; 0.5 | 100 | 0.9 |
| the same, with delayed acknowledgements and Reno | 2.6; 0.5 | 98 | 1.0 |
| pieces of 8, windows of 12, delayed acknowledgements, Reno | 2.2; 1.2 | 96 | 1.9 |
| paced to 100% | 2.7; 0.4 | 97 | 1.6 |

None is outside the noise. These were switches in an experimental build. I had blamed a standing queue for the resent packets, and it is the
reverse: most are TCP's probes for a lost tail, which fire when the delay *varies*, and the fullest links had the fewest. No socket option
turns them off.

Pieces of 3 with windows of 4 (271ecf6, removed in ac22206) did heal sooner at true weight: 197 s against 204, and 135 against 140. But the
fetch p99 rose from 0.97 to 1.00 s and from 0.93 to 1.06, and the bar for fetches has no more slack than the bar for heal time. Pieces of 4
gained nothing there: 204 s with a p99 of 1.26 s, or 202 and 1.53 when paced to 98%. With large files they once left a tail, and moved 2.40
bytes a byte against 2.10.

The experiment did find a bug. Pieces of 4 made one and a half times as many small packets. `net/http` splits anything over 4 KiB into two
TLS records or three, so on every link from 9 Mbit/s up, each piece ran 20 to 64 bytes into a packet of its own (1e13766). The storm's links
are too slow to have shown it.

## A cheaper code
A rebuild from d helpers moves d / (d − 7) bytes a byte. I had tried 17 and 19, found that they healed a fifth of the hosts badly, and never
tried 16.

| helpers | bytes a byte | a region (seed 2), of the deadline | a fifth at once, weight 3 (seeds 2, 3, 5) | more on disk |
|---|---|---|---|---|
| 15 | 1.875 | 0.87, on an earlier build | 2.47, 2.53, 2.46 | |
| 16 | 1.778 | 0.78 | 2.52, **3.00**, 2.57 | 0.2% |
| 17 | 1.700 | 0.72 | **4.11** (seed 2) | 1.6% |
| **16, with the fix below** | 1.778 | 0.75 | 2.51, 2.42, 2.43 | 0.2% |

**Why losing a fifth of the hosts went badly.** I had put it down to the groups that are left with too few helpers, and so read k whole
blocks. That is only part of it. With 15 helpers a block is exactly two leaves of its slot's tree. With more it is padded, and touches
three, and a proved block brings all of its leaves: 12 bytes a byte, not 8. Such a rebuild now reads plain blocks, as a reader does, and
checks the slot against its root, as it does with shares. It asks for proofs only once it has caught a liar (0536978). 17 was not run again
after that. By arithmetic it leaves a fifth of the groups short of helpers, where 16 leaves a tenth and 15 a twenty-fifth.

**What 16 costs.**

| | 15 | 16 |
|---|---|---|
| a fifth at once at true weight, with a liar (4c086a0, seed 1, one run each) | 5.85 | **6.24** |
| rebuilds abandoned there; a host's memory | 0; 68 MiB | **48; 78 MiB** |
| a fifth at weight 3: the median heal of files that lack 8 or 9 slots | 40 to 59 s | **80 to 152 s** |
| of those that lack 10 | 114 to 264 s | 117 to 131 s |
| fetch 2,000 files of 256 KiB, CPU-s: median of five on a quiet machine, in turn (worst) | 8.5 (8.9) | 8.5 (8.9) |
| fetch large files, CPU-s/GB | 5.2 (5.4) | 5.4 (5.4) |
| store them | 16.0 (16.8) | 15.8 (16.3) |
| blocks that a helper reads from disk, for each that is rebuilt | 15 | 16 |
| a file of exactly 64 KiB, on disk | | 5.5% more, which cancels the gain |
| wire bytes a byte for such files, seeds 1 to 3 | 2.56, 2.58, 2.56 | 2.55, 2.57, 2.54 |
| fetch p99 in those short storms, s (about 200 fetches each) | 0.5, 0.8, 0.7 | 0.7, 1.0, **1.8**; I do not know why |
| a rotten leaf | spoils one stripe of its slot | may spoil two |

At first fetches also cost 7% more processor time, since buffers were reused only if they were exactly 32 KiB (9fe048a).

The first rows are the real price, and the runs at weight 3 had hidden some of it. A group needs whole blocks one loss sooner, and those
take minutes. By their counts of bytes, the 48 abandoned rebuilds had all but one of their shares, turned to whole blocks, and ran out of
time near the end of those. The one group that I traced had just been brought back to about 16 quick helpers, with none to spare. Which
helper failed them, and why, I did not find.

Against that, on the same build and seed a region took 0.79 with 16 and 0.84 with 15. That is the storm that we must be good at, and in the
larger one the worst-hit groups still go first. So **16 is the default** for 8-of-24, and `--helpers 15` and `17` remain.

## What it broke
- **An upgrade changed a network's code**, as its settings named no helpers. Old files were safe, but each one that was pushed again was
  stored twice. A reviewing model found that. The number is now saved, and where it is missing it means 15 (2767e9f).
- The capacity model's storms went differently, and its checker found five seats of a group in one region. A host that had lost its good
  standing, but was answering, had not been counted, though it may come back. I first guessed that it was a banned one, and that the checker
  was wrong, and changed it. It still failed, and I put it back (11b1f7d). That fix counted both a leaver and its replacement, which a
  model saw would loosen a tight swarm's limits for nothing.
- Two tests of rot assumed that flipping a bit at a block's start spoils that block alone. They now flip one in its middle, and a new test
  has the shared leaf. A reviewing model checked both.
