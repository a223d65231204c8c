# Data lanes for fast readers

- **Problem.** Under the lane code a warm fetch of a large file ran at 0.6 of the first release's speed, and small ones at 0.8.
- **Options.** Trim blocks on fast links too; have hosts skip their check; or ask only for the lanes that are the file.
- **Choice.** Above 50 MB/s a reader asks the first k hosts for their *data lanes*, which end to end are the stripe. If one of them fails, it goes on with whole blocks.
- **Figure.** A large fetch went from 6.4 to about 4.6 CPU-seconds a GB, where the first release takes 4.4.

## Where the time went
A fast reader took whole blocks, which are 28% longer than their stripe. A host checks whole leaves of 16 KiB, and eight stripes of a lane are 21 KB, so it read and hashed 1.8 times what it sent.
And the reader's pool of buffers fitted only the old code's blocks.

These are CPU-seconds for each GB of a file of 256 MiB through the gateway, with 24 hosts on three cores of a busy machine. Each cell has two runs.

| | hosts | gateway |
|---|---|---|
| the first release | 2.36, 2.36 | 2.04, 2.02 |
| whole blocks | 3.80, 3.87 | 2.69, 2.48 |
| data lanes, 16 stripes read together, and pools for any length | 3.01, 2.56 | 2.06, 1.77 |

The three changes were not timed apart. By arithmetic the lanes save 22% of everything, and the longer read takes the hashing from 1.8 to 1.4 times. A host allows that read only while it serves few others, as it holds twice the memory.

## What was passed over
- **Trimming** saves the same bytes on the wire, but a host must still check its whole block, and both ends then multiply.
- **No check on the host** would make an honest host's rot look like a lie.
- **Chosen lanes from any k hosts.** One spare could then not replace one late host ([the lane code](the-lane-code.md)). Data lanes have the same fault, so they are kept to links on which a batch is cheap to read twice.

## Two mistakes
A failed read of data lanes at first counted against its host. The read of whole blocks that followed then passed that host over, and nobody complained of it. Now only that second read judges hosts.

The reader at first wanted the data hosts' queues to be short. With 32 small fetches at once all queues are long, so it now compares them with the other hosts'. About half of such fetches take data lanes.

## The price of keeping nothing
A host that [keeps nothing](bugs/b52-host-that-keeps-nothing.md) can get a lane from one of the first k slots for 9 to 16 lanes' worth of bytes. At 8 of 24 that lowers its price by at most a ninth.
