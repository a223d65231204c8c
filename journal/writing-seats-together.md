# Writing a lost catalog's seats together

## The problem
The target has 24 million seats. After a lost catalog each was one write, and etcd takes 10,000 to 12,000 a second. That is 35 to 40 minutes, against
a bar of ten. Repairs waited for five, and would then have rebuilt millions of shelves that were only unrecorded.

A label does not name its group's other hosts, and those belong to different keepers, which hear them at different times. So seats can share a write
only if they are first brought to one keeper.

## Options
Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Hosts' lists are hints, and each group's keeper checks all 24 shelves itself | Every keeper would call all 40,000 hosts, with a handshake for nearly every seat. Strangers' hints would need bounds of their own |
| Inventories wait for a write, which lingers until its group is full | All hosts would have to be in step, with 40,000 goroutines on a keeper |
| Claims are held until the group is full, or none has come for a while | With 1% of hosts away a fifth of the groups never fill, and one slow host keeps the stream from being quiet |
| Groups queue for a write, and a claim joins those that its group has waiting | Chosen |

The queue has no timer. While etcd keeps up, a write carries one seat, and the further it falls behind the more each carries. After the last
claim there is at most one more write for each group, which is 90 s at the target.

Only plain cases become claims: a current keeper's assignment, a vacant seat, no holes, and a proved sample. A second inventory does the rest by the
old rule, and only that one counts the host as heard. So a keeper that dies with its queue costs 20 s and some single writes. A host with under 32 such
shelves skips all this.

## Figures
A model at a 25th of the target: 40,000 groups, 1,600 hosts, the real queue and catalog, one mirror, and three members of a real etcd, on four busy cores.
Claims were made up, and fed in over 12 s, which stands for five minutes. Each was run once.

| | writes | time | times 25 |
|---|---|---|---|
| making the groups' records | 40,000 | 3 s | 1.3 min |
| one write a seat (stopped after 20 s, at 12,300 seats a second) | 960,000 | 78 s | 33 min |
| the queue | 172,353 | 15.1 s | 6.3 min |

That makes 7.7 minutes, if 32 keepers can check 2,500 shelves a second each, and if etcd feeds 32 mirrors as it feeds one. Real machines later took [10 to 11 minutes](the-target-on-many-machines.md).
With 12 real hosts on fake time and an etcd that takes 2 s, 480 seats took 122 writes, and 520 before.

At first a group could be given to a second writer while its first write was on its way, and the two raced. A group now has one turn at a time.

## How long repairs wait
To wait while hosts are being heard would let anyone hold repairs up by making keys. Seats are not free: one comes back only by a keeper's signed
assignment. So repairs wait past the grace while each fifth of a grace brings a twentieth more seats, and at least 64. Only the first k seats of recovered
groups count, so neither guests nor new stores do. Steady progress meets that for four graces, which is the scan's own limit. In an open network,
hosts that hold back a tenth of all seats gain two minutes.

A keeper that restarts after the first grace waits only once it has seen such a step itself, which takes about 20 s. What it orders meanwhile
takes no seat during the scan, but is wasted work.
