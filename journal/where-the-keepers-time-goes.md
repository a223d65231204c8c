# Where the keepers' time goes

## The question for many machines
Do stores keep a p99 under 2 s in a storm, among prompt hosts, when each worker has 8,000 hosts and calls more hosts than it can keep connections to?
On the way: how long does a lost catalog take when groups have real lists, and where does that time go?

One machine cannot say. A host with 600 shelves of 32 files takes 30 MB, so 24,000 take 720 GB. And in a storm on four cores the hosts' own rebuilds
took all the processor, which made the median store 3.4 s whatever the keepers did.
