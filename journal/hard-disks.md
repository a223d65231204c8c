# Hosts on hard disks

- **Problem.** On real machines a storm took 0.78 of the deadline, but 1.07 with disks capped at 150 operations a second ([the run](latency-in-a-storm.md#the-answer)).
- **Options.** Batches of whole tiles; a cache in the host; reads that are planned, with the system's cache as their buffer; a queue with priorities; a few turns for each kind of caller.
- **Choice.** Planned reads, and turns.

## A question for real machines
Does the target heal in time on hard disks? One machine cannot cap a hundred disks apart, or carry a hundred links of 100 Mbit/s.
The earlier run had a fifth of the target's link but all of its seeks, and files of at most 16 MiB, so it does not say.
This one keeps every rate of the target: 100 Mbit/s, 60 ms, 150 operations and 150 MB a second, files of 31 MB on average, and 30 proofs a second on each host. Only the deadline and what a host holds are a fifteenth.
Sixty machines are still the fewest on which 5% is three hosts, and a group's 24 are well under half. The earlier setting is run again too, so that the two builds compare.
