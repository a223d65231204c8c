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

## The second round
On quiet cores a large fetch still had only 0.82 of the first release's speed, and a small one 0.85. Equal runs on the busy machine differed by more than any one change gains. So these are shares of a
profile's samples, or all samples over those in AES, whose work is fixed. By that measure the first release's large fetch costs 8.4, and this one's cost 10.4.

| change | file | what it gains alone |
|---|---|---|
| A page's 32 nodes are merged side by side | large | Checking pages took 2.9%, and with the next change takes 1.5% |
| Batches and windows of 32 stripes, not 16 | large | With the last, 10.4 fell to 9.0–9.6. But a host then held 1.3 MB for a read, and spent 4.5% on filling that |
| Lanes are sent as they lie on the shelf, and the reader sorts them | large | A host holds one lane's 100 KB, and copies nothing. Not timed alone |
| Four such batches under way, not three | large | Three kept only 5.6 of eight cores busy. Not timed alone |
| A file of one stripe is read once, and not copied | small | The host's 16 KiB of garbage for each read, which was 1% before it was collected |
| A shelf stays open for 250 ms after a read of data lanes | small | Opening and closing took 4.7% |
| A request's stack is grown while it is empty | small | Growing stacks took 1.7% |

Only reads of data lanes use a shelf that lingers, since their failures count against nobody.

Chunks of 252 KiB on the wire, not 64, gained nothing for fetches or stores. A small fetch is eight calls, and its profile is flat: net/http's server, with the goroutine that it starts for each call, is about a tenth,
and sleeping and waking another. To reach 1.3 times the first release would take a transport of our own.
