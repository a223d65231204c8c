# The lane code: one byte on the wire for each byte lost

## The problem
In a storm the hosts' uploads are over 90% busy, so only fewer bytes can shorten it. The regenerating code moves 1.78 bytes for each byte lost, and its helpers read 16. At the
target `holdfast plan` admits 1.5 PB of the 2 PB that are wanted.

## The design
The lane code, now [the default](the-default-code.md), is a minimum-bandwidth regenerating code. `erasure/lanes.go` defines it. At 8 of 24 with 16 helpers a stripe has 100 symbols, each slot keeps 16, and each
stored symbol lies in two slots. So a rebuild copies one *lane* from each of 16 slots. It takes 3.84 bytes of disk for a byte of file, where the other codes take 3.

- **Tiles.** A body holds 128 stripes at a time lane by lane (`slot/tiles.go`), and the slot's root is the hash of the body in that order. So a helper reads one run, and checks it alone.
  A slot is still one span with one tree, and shelves, challenges and the trash have not changed.
- **Uploads and rebuilds still send blocks in the order of their stripes.** To send bodies in the order of their tiles, a client would hold 129 MB for each store. Instead both ends hash
  leaves as they fill (`merkle/assembler.go`), which holds 0.5 MB for a slot.
- **A wrong share names its sender.** For files from about 3 MiB, a reply ends with a proof of each run against the helper's own root, of about 1.5 KiB. If that fails the reply is thrown away and one
  more helper is asked: the rebuild moves 1.08 bytes a byte, and reads no block. Smaller files, stand-ins and patch shares are judged by the finished slot, as under the other codes.
  All shares are still signed for, so the complaint carries evidence.
- **Stand-ins.** The seven other slots of the lost one's class can work out a share, but must read all their lanes for it. They are asked when a helper is gone, or [seems three times as slow as the median one](what-helpers-read.md).
- **The patch.** With fewer than 16 helpers, each missing share takes one more symbol from each of any 8: a top coefficient of its row. That depends neither on the target nor on who else helps, so any helper
  can replace a late one. One missing helper costs 1.44 bytes a byte, and eight cost 4.5, where whole blocks cost 8.
- **Readers take trimmed blocks.** Eight whole blocks are 28% longer than their stripe. So the first eight hosts are asked for the highest 16, 15, … 9 coefficients of their rows, which is just the stripe's length,
  and spare hosts for whole blocks. Any eight such pieces decode (`erasure/lanes_trim.go`). To ask for chosen lanes would spare the hosts some arithmetic, but the choice depends on who else answers, so one spare could
  not replace one late host. Files under 16 KiB, and readers faster than 400 Mbit/s, are not trimmed. The latter take [data lanes](data-lanes-for-fast-readers.md).
- **Single lanes need a permit.** A share is a part of the target's own slot, so a host could keep nothing and ask its twins ([B52](bugs/b52-host-that-keeps-nothing.md)). A keeper signs a permit for one key and one group, with
  each rebuild order and each probe. It lapses once the helper has known of a later moment of the catalog for one to two deadlines. The order's label would not do: a host keeps that for good, and a prober must not get one.
- **A handover draws a cell in every lane,** since two cells would show only that two twins have theirs.
- **Wrong blocks are located** by the syndromes of those coefficients, and by the symbol that each two rows share (`erasure/lanes_locate.go`).

## Changing a network's code
`holdfast code` signs a set with the new code, and keepers go by the set, so nothing restarts. A file has another root under each code. So a keeper that has a whole copy under an earlier code
answers an offer by naming that code, and the client encodes the file again and offers that root (`intake/recode.go`). A false copy costs it one encoding. The forecast counts each group under its own code.

## Measured
Forty hosts as processes in a network namespace of their own, with no readers and no limit on links. Some were killed at once. The figures are for each byte of the lost slots' bodies, until `status`
counted none lost, less what as long a calm spell took. *Wire* is the bytes on loopback. *Read* is what the hosts' system calls read, less the wire. Each is one run.

| files; hosts killed | msr: wire, read | lanes: wire, read |
|---|---|---|
| 28 of 8 to 48 MiB; 2 | 2.05, 15.3 | 1.11, 1.8 |
| the same; 12 | 2.26, 17.2 | 1.11, 7.6 |
| the same; 16 | 3.45, 16.2 | 1.36, 9.9 |
| 600 of 64 KiB to 1 MiB; 2 | 1.97, 18.3 | 1.21, 6.4 |

A host holds 28% more under the lane code, so for the same files the first row is 31% fewer bytes. `holdfast plan --code lanes` admits 2.1 PB. A helper checks whole leaves of 16 KiB, which is why small files read more.
What is read depends on how many helpers stand in: the first row gave 1.7, 1.8 and 5.7 in three runs, with 1.09, 1.11 and 1.16 on the wire. The last was on a busier machine.
Two more, once keepers had begun to check the progress of rebuilds, gave 1.23 on the wire, and 2.4 and 0.3 read. The last figure is impossible, and shows how rough the allowance for the calm spell is when so little is lost.

The arithmetic, in MB/s of file on one core of a busy machine (`go test ./internal/format/erasure -bench .`):

| | encode | decode with 2; 8 of the first k gone | the same, new hosts for each stripe | rebuild, of slot |
|---|---|---|---|---|
| msr 8 of 24 | 2,280 | 6,950; 3,070 | 3,610; 1,990 | 4,380 |
| lanes 8 of 24 | 1,940 | 4,590; 3,090 | 1,450; 1,120 | 8,160 |
| lanes 12 of 32 | 1,030 | | | 5,720 |

## What was tried
- **Encoding whole rows,** as the prototype did, takes about 44 products for a byte by count. Making each stored symbol once, from residues (`erasure/lanes_table.go`), takes 25.
- **A weak preference for helpers that have the lane.** At a factor of two, the noise in their scores brought in so many stand-ins that a calm rebuild read 4.2 bytes for each that was sent. At three it reads under 1.3.
- **Stand-ins that read eight whole blocks at a time** read 12.8 bytes for a lost byte with 12 hosts killed. Summing one lane at a time brought that to 7.6. With 2 killed it changed nothing.
- **Trimmed blocks made a reader hedge on a full link of its own,** in 15 runs of a test in 120: the shortest reply fitted one burst, came first, and set the pace for the rest. Such a reply no longer sets that of a longer one.

## What it costs
- A read of eight stripes is 16 reads of a host's disk, and 1.8 times its bytes. A read of one stripe of a large file is seven times its bytes. No hard disk was measured.
- One bad leaf costs a slot up to eight stripes, where it cost one or two.
- Long reads and uploads hold [more of a host's memory](a-hosts-memory.md#under-the-lane-code).
