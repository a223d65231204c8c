# Stores near the floor

## The problem
A large store kept 2.5 of eight cores busy. It spooled, made two passes on one goroutine, and then waited for the hosts to sync. Parts went one at a time. Small files formed batches by
keeper, so with three keepers a batch was a third full. Then the lane code became the default, which sends and writes 28% more, and fingerprints were added.
[Performance](../docs/performance.md#stores-and-fetches) has the figures now.

## The floor
A byte of file is 3.84 bytes of slots. Each must be encrypted, sent, decrypted, hashed, copied into the page cache and synced. `drill files --via floor` does just that, in one process.
It takes 9 CPU-seconds a GB, so eight cores allow about 900 MB/s, and it reaches 600 to 760. A real store takes 26, as it also encodes twice, checks itself, hashes every slot at the client, and has it read back for its fingerprint.
So stores reach 0.3 to 0.4 of the floor, and stay behind MinIO, which writes half as much. The goals were 1.25 times 0f04413 for 256 MiB, 1.5 for 2 GiB, 1.2 for small files, and a lone store at most 1.1 times as long. At 51a06d4 they came to 1.73,
1.39 (1.77 with `put`), 1.22 and 1.11. Warm fetches were to keep 0.9, and had 0.82 to 0.85.

## What each change gains
Each row is three alternating runs on six cores of a very busy machine, where equal runs differed by up to 40%. So a ratio under about 1.2 proves little. Figures are the median and the range.

| change | file | without | with | ratio |
|---|---|---|---|---|
| several stripes at once, alone | 256 MiB, MB/s | 71 (70–101) | 116 (82–117) | 1.6 |
| aligned pieces, alone | | the same | 96 (72–103) | 1.3 |
| writing behind, alone | | the same | 103 (71–105) | 1.4 |
| those three together | | the same | 124 (107–143) | 1.7 |
| several parts at once, after those | 1 GiB | 154 (126–155) | 187 (147–199) | 1.2 |
| an early start, after all the others | 256 MiB | 104 (94–116) | 143 (128–147) | 1.4 |
| batches across keepers | 256 KiB, files a second | 150 (144–178) | 173 (152–272) | 1.15 |
| a batch waits again, after that | | 236 (214–238) | 238 (213–240) | 1.0 |

The medians flatter the first three. Round by round, aligned pieces gave 1.4, 1.0 and 0.95, and writing behind 1.5, 1.0 and 1.0, on a machine whose processor was the limit.

- **Several stripes at once** (`slot/pipeline.go`). One goroutine reads, each stripe is encoded and checked on its own, and the slots' hashes are shared out. The stripes beyond the first come from a
  budget that nobody waits for. Counted against the client's usual budget, they would have cut a gateway from six large stores at once to two.
- **Aligned pieces** (`slot/tilewriter.go`). A host wrote each leaf of each lane as it filled. In a loop of plain writes, in CPU-seconds a GB:

  | 16 KiB | 16 KiB aligned | **32 KiB aligned** | 64 KiB | 64 KiB aligned | a whole tile of 5 MB |
  |---|---|---|---|---|---|
  | 1.2 | 0.9 | 0.65 | 0.85 | 0.6 | 0.5 |

  An upload holds a piece for each lane, so 32 KiB costs it 0.5 MB.
- **Writing behind.** A host tells the kernel to start on each finished tile, or on each MiB under the other codes. An unfinished tile has 16 gaps, so it is left alone.
- **Several parts at once** (`client/partwriter.go`). The next part begins once the last has sent an eighth of its bytes within five seconds, up to four. So a slow link still has one, and a kill loses no more than before.
  A fixed four would have put 28 minutes of a 20 Mbit/s link at risk. A client's streams share four spare temporary files, so a gateway's 64 uploads do not take five each.
- **An early start** (`client/early.go`). A gateway knows a body's length, so the first pass can follow the spool. It is dropped if the sender is slower than 128 MiB/s, or a few slow senders could hold all the client's memory.
- **Fingerprints by rows.** A host made 64 KiB of sums and 1,800 calls for a lone small file. It now gathers one chunk of each symbol into a row. A slot of a 256 KiB file takes 32 to 40 µs, not 68 to 100. The gathering made
  large slots 15% slower, and runs of 16 stripes, not 8, won that back.
- **A shelf's head is decoded once** while its page stays the same. That was 2% of a lone store's processor time.

## Batches that are not split by keeper
Senders of one file must meet at one keeper, or each makes a copy. Only the last option was built.

| option | verdict |
|---|---|
| Any keeper takes any batch | Operators often store the same files at the same time, and each would make a copy |
| One keeper takes all small files, by turns | Senders still meet, but one of 46 keepers would do all the work |
| The client asks each file's keeper first | It adds a round trip over the operator's link |
| **The keeper that takes a batch reserves its files with their own keepers** | Two calls between keepers for each that is concerned, where a batch has 75 |

A reservation is a hint. A keeper that does not answer in half a second is not asked for a while, which risks a second copy. One that is never ended costs others one turn, and each keeper has only one at a file, so a stolen key
cannot hold a file for ever. A sender whose batch has failed says so, and does not wait for its own reservation.

## What gained little, or nothing
| trial | result |
|---|---|
| A batch waits 40 ms, not 10 | 10.5 files in a batch, not 7, and no gain that two pairs of runs could show. A batch now waits up to three times 10 ms, and only while files keep coming |
| Hosts' timers 2 ms late, not 0.3 | 5% less processor time for small stores, and about 2% for lone ones. They are now 1 ms late |
| `GOGC=300` | The collector falls from 4% to 1%. Not kept, as it triples a host's garbage |
| Copying symbols in pieces under 2 KiB, to avoid `REP MOVS` | Nothing. A copy runs at 30 GB/s within one stripe, and at 4 to 10 across twelve. So the second pass holds only six |

## Where the time goes now
Shares of a large store's samples: the hosts' receiving 28% (a quarter of that in the page cache), encoding twice 12%, sending 12%, the slots' hashes at the client 8%, sleeping and waking 7%, fingerprints 6%, the self-check 4%.
A small store is flatter still. Of 26 ms on a busy machine the hosts take 16, the keepers 5 and the client 4.5, and no step but the upload itself is over a tenth.

## Each symbol once
Copies were a fifth of all samples. A stripe and its 24 blocks took 1.27 MB, since every symbol lies in two blocks, and that was filled three times: in each pass, and in the self-check. Then each block was copied into its host's queue.

| change | what it took before |
|---|---|
| A stripe is encoded in place into 0.5 MB (`erasure.Codeword`), and a block is a list of pieces of that | 4.2% in copies |
| The self-check makes only the 92 symbols that it has not read, and compares those | 3.5% in all, and 1.7% after |
| A queue holds the stripe, and no copy of its block | 2.8%, of which 0.9 came back as misses of the cache in the next copy |
| A host sums a fingerprint lane by lane, as it lies | 0.5% in copies, and 0.6 MB of memory |

They were not timed apart. Together they took a store from 29–36 CPU-seconds a GB to 27 on the busy machine.

The first form of this gave a small file's hashers their blocks symbol by symbol, which made 1 MB of garbage for each file. 75b18cba ends that: encoding 256 KiB fell from 2.5 ms to 1.0, once each on the busy machine.
The runs below are from before that fix. Their machine slowed by a third while they ran.

| times 0f04413, near f160ecef | goal | of the medians | round by round |
|---|---|---|---|
| store 256 MiB | 1.25 | 1.98 | 1.84–2.23 |
| store 2 GiB | 1.5 | **1.02** | 0.90–1.58 |
| store small files | 1.2 | **1.17** | 1.10–1.58 |
| a lone store's time | 1.1 at most | **1.17** | 0.97–1.17 |
| fetch small files | 0.9 | 0.91 | 0.90–1.10 |
| fetch 256 MiB | 0.9 | 0.95 | 0.81–1.23 |

The figure for 2 GiB follows the virtual machine. In these runs that store kept only three to five cores busy, and the floor fell from 511 MB/s at 256 MiB to 323, where on an earlier machine it rose to 758. So the disk was probably
the limit, though that was not traced. Memory that a machine has never touched is slow too, and 2 GiB fill 8 GB of page cache. Before these changes one build gave 130 MB/s in a fresh machine's first run, and 259 in its second.

Not tried: summing a fingerprint as the upload arrives. Its seed must not be known until the slots are fixed, so the keeper would have to send it to the hosts beforehand.

## At the release
Five alternating runs of 2e387c57:

| times 0f04413 | goal | of the medians | round by round |
|---|---|---|---|
| store 256 MiB | 1.25 | 1.83 | 1.72–2.36 |
| store 2 GiB | 1.5 | **1.19** | 1.10–1.73 |
| store small files | 1.2 | 1.21 | 1.14–1.37 |
| a lone store's time | 1.1 at most | 1.09 | 0.88–1.14 |
| fetch small files | 0.9 | 0.94 | 0.88–1.06 |
| fetch 256 MiB | 0.9 | 0.91 | 0.81–1.19 |

The last four pass by less than the noise. On another machine two rounds of small stores gave 1.05 and 1.18.

### The store of 2 GiB
On that other machine, whose disk took 2.2 GB/s, this store was run alone and traced second by second. In MB/s, once each:

| | this version | 0f04413 | floor |
|---|---|---|---|
| the machine's first run | 206 | | |
| later | 307 | 163 | 887 |
| with all files in memory | 325 | 170 | |
| through the Go package, with no spool | 331 | | |

Over seven of the eight cores were busy throughout, and almost none waited for the disk. So the parts do overlap, the gateway's spool costs 7%, and the ratio there is 1.9. The first run spent twice the time in the kernel.

In the release's runs the store followed 6 GB of other writes. It took about the same processor time for each GB as a store of 256 MiB, but kept only three to six cores busy, and the floor fell to 369 with three busy.
That points to the virtual disk. Those runs were not traced, and why the store then reaches only 0.44 of the floor is not known. Its writes are 32 KiB each, where the floor's are 128 KiB and in order.

## Wrong guesses, and a bug
- I expected fuller batches to gain far more. Much of what is left is for each file, in 24 hosts: its writes, its proof and its fingerprint.
- I took the copies for slow instructions, and they were misses of the cache.
- The first pipeline passed on an empty run if a read failed at a run's start, and hashing that never ended. Only a cancelled store in another test showed it.
