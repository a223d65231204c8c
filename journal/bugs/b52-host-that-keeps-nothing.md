# B52: a host that keeps nothing, and works each cell out from the others, passes every proof

Status: limit.

## How it showed
On real processes at f0f747d, hosts erased 199 of 1,008 slots, and answered each challenge by reading the file from the other hosts. They gave 597 proofs in two
deadlines and kept every seat, with `slots_lost` 0. `verify` said 24/24 of a file that had 10 slots erased. Seven honest hosts then left, and that file was lost.
This breaks P4, P24, P25 and P55. P3 holds as worded, since it counts such hosts as lying.

## Cause
A slot is a public function of a public file. A proof shows that its host could get the cell within the grace, and not where the cell lay.

## What was tried
The answer is byte for byte an honest host's, so a keeper can only time it, or take its sources away. Both were built in front of real hosts and run on fake time, under 2-of-4 at the default deadline,
with 80 ms between hosts (`internal/keeper/tests/proofs/hollow_host_timing_test.go`). Neither is in the product.

| check | the hollow host | honest hosts and readers |
|---|---|---|
| challenge all seats at once, with a time limit | answered in 80 ms | one that was 300 ms away answered later, so any limit would take its shelf first (P8) |
| the others hold the file back for 5 s, which readers wait out | waited too, and passed after 5.1 s. It could always wait so long, and look merely slow | no harm |
| they hold it back until the answer comes, or the grace ends | **failed**, after 5 minutes | a host that took 150 s passed, but a read meanwhile failed at its timeout of two minutes, with no host gone (P3) |
| the same, and k hosts serve all the same | passed after 1.5 s | |

So holding back catches a cheat, but only if it lasts as long as a slow host may take. Any host could then make a stripe unreadable, and unrepairable, for five minutes by being slow, and a keeper's key could do that to
any stripe. Readers cannot be spared, since the cheat is one. A cheat with k friends in the group, or any other copy of the file, would still pass.

Masking each host's slot with its key was not built. A reader must be able to take the mask off, so the host can put it on, unless that takes longer than the grace on the attacker's best machine.
Every repair would then pay that for every cell, on a volunteer's machine, within 30 minutes (P4).

Decoys were built too, as files in the same group that no reader wants, and that alone are held back. The decoy was stored with an operator's key by an ordinary client, so nothing in its store gave it away.

| the host | its challenge | readers of the true file |
|---|---|---|
| keeps nothing | **failed** | served |
| keeps the decoy's 1,000 bytes of noise, and deletes its slot of a 100 kB text | passed | served |

A host may read any file, so it deletes only those that it knows to be real: by their content, by a published content ID, or because somebody has fetched them. A decoy cannot be such a file, since to hold it back would then fail a reader,
and any other copy of it would be a source. So decoys catch only a cheat that takes no care, and none that aims at a file. They would also need keepers to store files and hosts to refuse reads on a keeper's order. They are not in the product.

**The price.** At the target a host has 36,000 slots, each challenged every 20 minutes. To save 150 GB of disk it must fetch a stripe of 256 KiB for
each: 63 Mbit/s for ever, or about 16 with helpers' shares (arithmetic). So it does not pay a volunteer. An attacker gains only disk over keeping the bytes and
deleting them at a moment of its choosing, which no proof can prevent. The defence against both is to bound one owner's seats (B44, B54).

**Its price under the lane code** (arithmetic). Each cell also lies on one other host. For two cells a challenge, that host's shares would cost under 2 Mbit/s, so shares go only to the holder of a keeper's permit, which lapses.
A reader's trimmed block gives no lane by itself. The cheat must fetch whole blocks of 41 KiB, 1.4 for a cell: 28 Mbit/s, for files of a stripe or more, or 25 with [data lanes](../data-lanes-for-fast-readers.md). Smaller files cost less, and a lane whose other host is in league with it costs nothing.

## Why it is a limit
P3 counts such a host as lying, and no check can tell it from an honest one, so only its price can rise. Larger challenges do not help: a whole shelf crosses a link of 100 Mbit/s in 21 s, and a slow honest host must be given 300 s.
What bounds the harm is the number of seats that one owner can have. Unless the network is open, guests have at most (n−k)/2 seats of a group when it is stored.

## Cost
None.

## Tests
Expected failure: `TestAHostThatWorksItsCellsOutFromOtherHostsLosesItsSeat`, in `internal/keeper/tests/proofs`. The attempts are
`TestNoTimeLimitTellsAHollowHostFromADistantOne`, `TestHoldingBackCatchesAHollowHostOnlyByFailingReaders` and `TestADecoyCatchesOnlyAHostThatCannotTellItFromAFile`.
A second model checked that `holdNothing` does what it did before it was split.

## Attacked
A second model went through these ways before they were built, and found no fix. The arithmetic is right for one cell a challenge; since B18 there are at least two, which doubles the price.

## Known issue
A hostile host can delete its slots, and answer each challenge by reading the file from the other hosts. `stat`, `status` and `verify` then count slots that
are not there, and nothing rebuilds them. It costs that host far more in traffic than it saves in disk (at full size, about 28 Mbit/s for ever to save 190 GB), and a file is lost only once such hosts and
departed ones together are more than n−k of its n. A user cannot detect it, so read a proof as showing that a slot can be had, and not where it lies.
