# Where the processor goes

## The problem
A large store cost twice its bar of 12 CPU-seconds a GB, and a large fetch twice its 3.5. Both still miss
([the figures](../docs/results.md#stores-and-fetches)). Shares of all the product's samples, on a busy machine, at 4aba5fd (the large fetch at 58e7ebb):

| | large store | large fetch | small fetch |
|---|---|---|---|
| the page cache: `pwrite`, `pread` | 20% | 7% | 3% |
| sockets: `read`, `write` | 16% | 18% | 12% |
| Go's scheduler and monitor: sleeping and waking | 17% | 15% | 18% |
| AES-GCM | 10% | 7% | 3% |
| BLAKE3 | 9% | 8% | 2% |
| copying | 8% | 15% | 5% |
| the regenerating code | 4% | under 2% | 3% |

I had expected the code and the hashes to lead. They are an eighth. A byte of a file is three bytes of slots, each copied,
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
files. It is back (4aba5fd), narrowly. That commit also has the second pass over a large file hash only the file's own bytes, as
hosts check the slots anyway. That was not timed apart.

What might reach the bars, and was not tried: a server loop of our own in place of net/http's, and writing past the page cache.
A host's check of each block that it sends is 3% of a large fetch, so giving it up would not.
