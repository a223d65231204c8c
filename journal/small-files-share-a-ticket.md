# Small files share a ticket

- **Problem.** Storing 2,000 small files took 57 CPU-seconds, mostly for 96,000 separate calls.
- **Options.** Make each call cheaper, or store files in batches, of several sizes.
- **Choice.** Batches that send each host up to 512 KiB, with one ticket, upload, sync, challenge and commit.
- **Figure.** 643 files a second instead of 301, for 32.2 CPU-seconds instead of 88 in the same benchmark.

## The problem
Storing 2,000 files of 256 KiB took 57 CPU-seconds, where their bytes explained about ten. The profile was flat. Each file
made 24 uploads and 24 first proofs, and each upload checked a signature (7% of all), opened a shelf, read its head and synced.
No one of these was worth tuning. There were 96,000 calls.

## What was done (c29377b)
Files that one client stores at about the same time are sent as one batch: one offer, one ticket with several places, one upload
and one sync on each host, one challenge that names every slot, one commit. No call is new. Every slot is still checked against
its root, synced, and proved with cells of its own before anything is acknowledged.

A batch has one attempt, and after any failure its files are stored one by one. The keeper puts on the shared ticket only files that are
plainly new. So duplicates, quotas and slow hosts are handled where they were, and no file gets another's error.

## How large
`drill files` on 16 cores of a quiet machine; median and range of three runs. All rows but the first are 58e7ebb, which
has other savings too, with one constant changed.

| most that a batch sends a host | files a second | CPU-seconds |
|---|---|---|
| no batches (406e494) | 301 (291–345) | 88 (79–93) |
| 256 KiB, 7 files | 606 (579–639) | 38.7 (36.1–40.5) |
| **512 KiB, 15 files** | 643 (627–696) | 32.2 (31.3–33.2) |
| 1 MiB, 31 files offered | 514 (502–583) | 36.8 (32.4–38.2) |
| 512 KiB, and a young swarm's shelves of 8 MiB, not 2 | 728 (693–758) | 27.9 (27.5–29.7) |

I expected the largest to be the cheapest. With 32 files in flight it leaves nothing to overlap, and a keeper gives one ticket at most half
of a young swarm's shelf, so some of the batch's files are stored singly. We rejected larger shelves: they would gain a seventh here, and
leave a young host with a quarter as many shelves for others to rebuild at once.

## Duplicates
Most stores should be of a block that another operator has stored already, and such duplicates split a batch up: each file took 24
challenges of its own. Now the keeper also proves together the files of a batch that it already has, with one challenge for each group
(b93ab0d). Offering the 2,000 files again took 6.2 and 6.5 CPU-seconds, against 14.6 and 18.1, on a busy machine. A file that fails that
challenge, or is not proved within a second, is offered again by itself.

## What it costs
- A store that runs beside others waits up to 10 ms for more files. A lone one does not wait.
- It then waits for the other files' bytes, and for `100 Continue`. At 100 Mbit/s and 60 ms, with four stores in flight, the median
  was 487 to 495 ms against the baseline's 441 to 460. The p99 did not change.
- A file goes to the keeper that its content ID names, so batches form by keeper. With 32 keepers and 32 files in flight there
  would be hardly any. The benchmark has one keeper, and so shows the best case.
- A batch holds no bytes that its files did not hold already.

Reads were not batched like this. Files that are fetched together share hosts in a swarm of 40, and almost never in one of
40,000, so only the benchmark would have gained. Opening groups ahead was not tried.
