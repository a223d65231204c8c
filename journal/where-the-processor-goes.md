# Where the processor time of stores and fetches goes

- **Problem.** A large store cost twice its bar of 12 CPU-seconds a GB, and a large fetch twice its bar of 3.5.
- **Options.** We profiled them, and tried larger chunks, aligned writes, fewer system calls, less garbage and later timers.
- **Choice.** Copying, system calls and waking processes dominate, not coding or hashing. We kept the changes that wake hosts less often.
- **Figure.** On a second machine, a large store went from 11.5 to 10.7 CPU-seconds a GB and a large fetch from 4.2 to 3.5. Small fetches
  still miss their bar.

## The problem
A large store cost twice its bar of 12 CPU-seconds a GB, and a large fetch twice its 3.5
([the figures now](results-of-the-first-release.md#stores-and-fetches)). Shares of all the product's samples, on a busy machine, at 4aba5fd (the large
fetch at 58e7ebb):

| | large store | large fetch | small fetch |
|---|---|---|---|
| the page cache: `pwrite`, `pread` | 20% | 7% | 3% |
| sockets: `read`, `write` | 16% | 18% | 12% |
| Go's scheduler and monitor: sleeping and waking | 17% | 15% | 18% |
| AES-GCM | 10% | 7% | 3% |
| BLAKE3 | 9% | 8% | 2% |
| copying | 8% | 15% | 5% |
| the regenerating code | 4% | under 2% | 3% |

I had expected the code and the hashes to lead. Together they are an eighth. A byte of a file is three bytes of slots, each copied,
encrypted, sent, decrypted and cached, by 25 processes that sleep between chunks. A small fetch is eight calls at about 600 µs
each, and most of that is the call and not its 32 KiB.

## Tried
`drill files` on 16 cores of a quiet machine, median of three. The rows are 58e7ebb with one thing changed, and were not committed.

| | large store, CPU-s/GB | large fetch, CPU-s/GB | large fetch, MB/s | small fetch, CPU-s | kept |
|---|---|---|---|---|---|
| before (406e494) | 32.4 | 9.5 | 764 | 14.5 | |
| 58e7ebb | 24.1 (22.6–27.2) | 8.3 (7.5–8.3) | 1,255 | 11.3 (11.1–12.8) | |
| two batches ahead, not six | 25.9 | 8.2 | 870 | | six, for 8 MiB more, one fetch at a time, and only over 50 MB/s |
| a large slot's writes not aligned | 25.8 | 9.0 | 1,014 | | aligned: reading them back is quicker |
| chunks of 256 KiB, not 64 | 19.9 | 8.0 | 1,256 | 11.1 | 64: every call in progress holds one, so a host's worst case would grow by 768 MiB |
| hosts on one thread, not two | 23.7 | 7.3 | 1,271 | 10.1 | two: it is a matter of how the benchmark starts hosts |
| `GOGC=400` | 25.1 | 7.9 | 1,287 | 11.2 | no: within the noise |
| no cache in the gateway | 24.7 | 7.7 | 1,338 | 12.0 | the cache: within the noise |

One system call for each chunk had been [dropped](transport.md) on the evidence of two goroutines in one process. Across a swarm
it made a large store 19.7 (19.4–20.5) against 22.0 (21.0–22.5), and a large fetch 6.7 against 7.2, and did nothing for small
files. It is back (4aba5fd), by a narrow margin. That commit also has the second pass over a large file hash only the file's own bytes, as
hosts check the slots anyway. That was not timed apart.

What might reach the bars, and was not tried: a server loop of our own in place of net/http's, and writing past the page cache.
A host's check of each block that it sends is 3% of a large fetch, so giving that up would not reach the bar.

## A second look
This was on another VM (Intel Xeon), on 7 cores beside other work, so its figures cannot be set against those above. The same
binary took from 17 to 33 CPU-seconds for the small stores. To compare two, I divided all of a run's samples by those in AES-GCM and
BLAKE3's kernel, whose work is fixed, and left out the copy into the page cache, which alone took from 0.5 to 4.1 seconds a GB
for the same bytes. Lower is better, and each figure is one run.

| | small store | small fetch | large store | large fetch |
|---|---|---|---|---|
| before | 13.1, 12.9, 14.1 | 14.1, 14.0, 17.0 | 4.3, 4.4, 4.3 | 5.8, 6.3, 5.7 |
| less garbage, fewer system calls to open a shelf | 12.4, 12.2, 15.1 | 14.7, 13.3, 15.4 | | |
| **and timers 300 µs late** | 11.5, 11.4, 11.7 | 12.1, 12.3, 14.1 | | |
| or 1 ms late | 11.7, 10.1, 12.1 | 14.1, 13.4, 12.9 | | |
| slots queued by 128 KiB, batches of 4 MiB | | | 3.8, 3.8, 4.5 | 5.4, 5.4, 5.1 |
| **and timers 300 µs late** | | | 3.9, 4.6, 3.8 | 5.2, 5.5, 4.5 |
| by 256 KiB, batches of 8 MiB | | | 4.0, 4.2, 4.0 | 5.1, 4.7, 5.4 |

What was kept (42b7cb3 to bfa22f0), and what it costs:
- **Go's monitor thread** was a tenth of the hosts' time in small stores. Any system call wakes it, and it then polls every 20 µs until the
  process is idle again. Linux lets a thread's timers be late, which slows the polling. A thread that blocks on the disk then hands its work
  to another that much later, so I took the smaller slack. The link's pacer can make up for timers that are up to 10 ms late.
- **A large slot went to its connection a block at a time,** and every second block woke the host. The gain of larger chunks above
  seems to have been the fewer wakings, which the client can have at its own expense: a large store holds 13 MiB, not 8.
- **A fetch on a fast link** asks for 4 MiB at once. `get` of 1 GiB peaked at 130 MiB, not 106. Twice that gained too little to tell.
- **A small slot** was cut where the page cache would like it, though it was being laid out in memory, so part of it was copied again
  to be hashed. That was a fifth of all that hosts allocated. Opening a shelf through an `os.Root` was a twelfth of a small read.

`drill files`, 8e1d43f and bfa22f0 in turn: the median and range of five runs. Other work on the client landed between the two.

| | before | after | bar |
|---|---|---|---|
| small store, CPU-s | 20.7 (18.2–22.8) | 16.8 (16.1–17.8) | 20 |
| small fetch, CPU-s | 6.2 (5.7–6.6) | 6.0 (5.8–6.2) | 5 |
| large store, CPU-s/GB | 11.5 (10.5–13.1) | 10.7 (10.2–11.6) | 12 |
| large fetch, CPU-s/GB | 4.2 (3.8–4.5) | 3.5 (3.4–3.6) | 3.5 |

Hosts held 9.4 to 9.6 MiB after the small stores, against 10.4 to 10.7. In five light storms they peaked at 21 to 24 MiB and healed
in 0.47 to 0.75 of the deadline, against 21 to 22 MiB and 0.56 to 0.59 in four before: no change that so few runs could show.

I had suspected the hashing, and it is not that: leaves are hashed sixteen cells wide, on the caller's goroutine. Nor did two runs
with `GOGC=300` show anything. A small fetch hardly moved. It is eight calls, of which net/http's reading of heads, its goroutine that
listens for a hang-up, and the scheduler are about a third on the host's side. A server loop of our own might reach the bar. I did not
write one, since that is the code that strangers talk to first.

These benchmarks understate the costs in a large swarm, in two ways. With 40 hosts every connection is already open, where with 40,000 a
small fetch would shake hands eight times. And files are fetched just after they were stored, from the hosts' page cache.
