# A keeper's calls and writes at the target

## The questions
[The first runs of 40,000 hosts](the-target-on-many-machines.md) left faults that one machine cannot show at their true size. After the changes below, the same swarm is run again, to ask:

1. Is a lost catalog whole in ten minutes, if claims are written slowly while they flood in?
2. With the budget of calls in parts, does every shelf heal, and does no slow host lose a seat or a ping, even with 16 keepers?
3. Do `status`, stores and fetches hold up meanwhile?

## The run
It was as before, but the hosts' machines had 7 cores, and still none to spare in the storm. Hosts started over 30 s. The build was 94cfec77 with the first changes below. It took 370 core-hours.

| | before | now | bar |
|---|---|---|---|
| a lost catalog is whole | all but 5 seats at 11m05s | 9m27s; all but 1 seat at 8m15s | 10 min |
| all hosts are good meanwhile | 5m14s | 6m30s; all but 500 at 5m03s | |
| most moves under way meanwhile | 1 | 1, and no seat moved | 0 |
| 2,000 hosts freeze and a member dies: healed | all but 5 shelves at 22m15s | all at 17m44s | 30 min |
| seats taken from honest hosts; offences | 783; 77 or more | 0; 0 | 0 |
| moves that failed; of those, because the budget ended a call | 225,000; nearly all | 20,000; 29 | |
| most honest hosts shown as silent or slow | 6,900 | about 50 | |
| stores taken; fetch p99 | 84%; 3.4 s | 99.9%; 0.38 s | |
| peak memory, GiB | 3.4 | 3.4 | 4 |

A second keeper's machine was lost in the 14th minute. Half of the failed moves are writes that timed out just after that. The others are rebuilds that left a hole and were made again; why they did is not known.
The five shelves of the earlier run were never traced, since that run was ended with one left. Its logs show moves failing again whenever the budget ended a call, which any slow new host would have suffered.
The operators' figures before are for eight minutes, and now for the whole storm; the worst minute's p99 was 1.4 s. The hosts had more cores, and the client had changed, so not all of that gain is from this work.

## The budget of calls
One budget held all calls to hosts with seats, and when full it ended any call over a beat old ([B1019](bugs/b1019-slow-hosts-robbed-in-the-targets-storm.md)).

| option | verdict |
|---|---|
| Excuse a read that the budget ended | No: a host that stalls reads is the first whose calls are ended, and would never be judged |
| Let every call live for longer | No: pings would wait as long behind the calls of frozen hosts |
| Read probes outside the budget | Kept. Their checks are bounded already. By itself this ends B1019 in a test with one keeper |
| A part for a keeper's own hosts, and one for the others', which most moves go to | Kept. The run above had this and the last |
| A part for pings | Kept, after the run below ([B1142](bugs/b1142-challenges-of-frozen-hosts-ended-pings.md)) |

More parts need more descriptors. Taking them from idle connections was a mistake: a keeper with 6,000 moves and room for 7,200 spent 24% of its time dialling, against 11% before.
So idle connections now borrow whatever the budgets are not using.

## Sixteen keepers
After that storm 14 keepers were killed and 14 restarted, and 2,000 more hosts froze. In ten minutes the moves reached 102,000, proofs fell seven minutes behind, and stores were refused for that.
No host was blamed, no fetch failed, and memory stayed under 3.5 GiB. But pings were ended (B1142), most before any move began. The guess had been that moves crowd pings out, and it was challenges.

Half of a keeper's time went on handshakes, since a host's 50 overdue challenges began together, each on a new connection. They are now queued in turn with other hosts'.

## A lost catalog
[The queue of claims](writing-seats-together.md) wrote as fast as etcd could. But each group needs one write after its last claim, however many it has had before, so all that load bought nothing.
A keeper now has one writer while claims flood in, and 64 afterwards. No writer at all would stop the count of seats, whose rise is what makes repairs wait.

Making the groups took 1m40s, checking the shelves went on until 5m20s, and writing the seats took 2m45s more. The last seat was probably [B1140](bugs/b1140-a-claim-came-before-its-host.md), which was fixed after the run.
Two signatures take a quarter of a keeper's time while it checks, and each shelf has two calls. Those are what to cut next.

## Status
In the storm a report took a second or two, and whoever asked when the last had expired waited for it. It is now made in the background, and callers get the last if that is under 90 s old.

| calls in the storm | median | nine in ten | longest |
|---|---|---|---|
| before: to one keeper, every beat | 0.5 s | | 2.3 s |
| now: the same | 0.42 s | 0.89 s | 1.3 s |
| now: to twelve keepers in turn | 0.80 s | 1.27 s | 4.0 s |

In that run a caller still waited 0.4 s for the new report; it no longer waits if the last was slow. What is left is the round trip through etcd that shows a quorum, and sending 40,000 hosts' lines.
So one second is still missed when a member is short of processor.

## Growth
`drill scale growth --real-hosts 640 --deadline 8m` ran to its end in 24 minutes on seven cores, and so did a run with `--shelves 150`.
[Performance](../docs/performance.md#how-costs-grow) has the figures. A count of the hosts still follows the size of the swarm: it took 2% of a core in the calm and 4% in the storm, and gossip under 1%. That was left.

## Sixteen keepers again
The question: with a budget for pings, does a storm on 16 keepers end any of a slow host's?

272f60b7 ran with 40,000 hosts on machines of 8 cores. To save time each had 150 shelves, and the deadline was 10 minutes, which leaves a beat at 5 s.
So rebuilds were three times as quick, and a frozen host had a quarter as many challenges open. No keeper restarted. This is therefore a milder test of B1142 than the run that found it.

The catalog was whole after 3m20s. Then 2,000 hosts froze, and the moves reached 125,000. **One ping of a slow host was ended,** by a member, against a bar of none. It must have been open for over two beats.
No offence was recorded, no seat was robbed, and no keeper had over 16,800 descriptors. After 5m40s one shelf of 299,876 was left, and the run was ended.
42,000 moves failed and were made again, half of them on two members; the causes were not read. Of 101 calls of `status`, four took over a second, and the longest 2.6 s.
What queueing challenges in turn gains by itself was not measured.

[A later run](status-stores-and-pings-at-the-target.md) took up what these missed.
