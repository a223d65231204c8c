# Saving a keeper's copy of the catalog without Pebble

- **Problem.** A keeper saves its mirror of the catalog, to answer look-ups when it starts without a quorum. Pebble was kept for that alone,
  and it panics on a full disk.
- **Options.** Keep Pebble, or write a checksummed log on our own `disk.FS`.
- **Choice.** The log.
- **Figure.** The program went from 59 to 46 MB and from 91 modules to 71. A keeper with 100,000 groups starts about 0.15 s later.

## The problem
Pebble panics when it cannot write its log, and ends the process if a write fails in its background work. So a full disk could stop a keeper
that should have stayed up to say why, and the simulator had to keep disk faults away from it. It also had its own file system interface,
which every test rig and the simulator carried beside ours.

## The options
| | Pebble | a log |
|---|---|---|
| the program, unstripped | 59.4 MB | 45.6 MB |
| modules linked | 91 | 71 |
| start from disk, 100,000 groups, three runs in turn on a busy machine | 0.98, 1.15, 1.16 s | 1.22, 1.28, 1.46 s |
| heap just after a first load from etcd, for each group | 780 to 820 bytes | 1,060 to 1,190 bytes |
| a failed write | a panic, caught where we could | the same batch is written again at the next flush |
| damage | the copy is emptied, and all of etcd loaded again | the log is read up to the damage |

The extra heap is the batch that waits for the next flush, a second later.

The log needs no reload after damage, because a load from etcd already compares each group with what was read from disk, and saves those
that differ. We had expected to keep the code that reloads everything, and could remove it.

A rewrite reads the log twice: once for where each key's last record lies, and once to copy those. Holding the values in one pass would have
doubled a keeper's memory for groups. Writing from the mirror itself would have needed an encoder for every kind of key.

## A wrong guess
The first test demanded that the log stay under twice the smallest size at which it is rewritten, while one disk call in 30 failed. A
rewrite makes about 40 calls, so most failed, and each failure doubles the size at which the next is tried. That is intended, or a full disk
would be tried every second. The test now counts rewrites.
