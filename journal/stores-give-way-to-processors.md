# Stores give way to processors

- **Problem.** With stores at three times their peak, 97% were taken, while fetches waited up to 24 s and some calls broke ([B1705](bugs/b1705-admission-ignores-processors.md)).
- **Options.** Go by the delay of pings; go by Go's run queue; have each node time its own wait for a processor.
- **Choice.** The last. A keeper then bounds the tickets that are at work (`intake/working.go`), and the fronts bound their queues.

## Why not the others
A ping cannot show where it waited, so [that attempt](a-flood-of-stores.md#why-the-pause-was-undone) failed plain stores on a lagging link. It also paced tickets by the clock, down to one in 8 s, which left processors idle.
Go's run queue sees only the process's own work, and here 40 hosts take the cores from each other. A timer that fires late shows both, on every system, and no link or disk moves it. On fake time it is always zero.

## What we built
- **The meter** takes a sample 30 ms after it is asked, so an idle node never wakes for it. A usual wait of 4 ms is a shortage. A host says so with each fingerprint.
- **The window** shrinks by 0.3 in each tenth of a second in which the keeper, or invited hosts in over half of a group's seats, are short. It doubles each second by the clock alone, so recovery needs no news.
- **Nobody's word stops stores.** The window is never under one, and a small ticket counts for half a second at most, a large one for four.
- **The operator that has gone longest without a turn is next.** An offer that has waited a second is `busy`, and its operator keeps that rank.
- **A client that is told of the queue keeps two tickets open,** so its files gather in larger batches. A refused batch used to be offered again file by file, which fed the overload. Its files now join the next batch.
- **The gateway** refuses an upload at once if 160 wait, or one has waited a second. Waiting uploads used to take all its connections, and readers queued behind them. The S3 front keeps half of its connections from writers.

## Figures
`drill peak --cases flood`: 40 hosts, three keepers, five gateways and the drill, all on four cores. Four operators offer 100 stores of 64 KiB a second in the calm, and 600 in the flood. These are single runs.

| | fetch p99, ms: calm; flood | stores served a second in the flood | a refusal's median | calls that broke | a modest operator's slowest store |
|---|---|---|---|---|---|
| before | 400; 2,735 | 445, counting those that ended after it | 5.5 s | 84 | 1.1 s |
| the window and the queues, with four tickets for a client | 269; 147 | 237 | 7 ms | 0 | 3.0 s |
| with two | 223; 259 | 304 | 9 ms | 0 | 1.3 s |

With 16 operators, one that stored a file each second waited up to 17 s in the flood. Each of its files had gone alone, and stayed alone when refused, so it needed more turns than its share.
Lone files now join later ones too, which brought that to 3.8 s, and the fetches' p99 from 1,161 to 489 ms. The flooders' own slowest stores still took 22 s.

With no stores at all the p99 is 10 to 18 ms. **The calm is no idle machine:** batches grow with the load, so half of the peak already keeps four cores busy. The bound is thus on how long a fetch waits on full cores, and does not keep cores free.

We had feared for a lone client with 32 files under way (`drill files --keepers 3 --small 1500`). It went from 74 to 140 stores a second, since it now sends fewer and larger batches.
With one keeper, files of 4 MiB went from 76 to 90 MB/s, and one of 768 MiB from 168 to 155, which is within the noise of single runs. Those two have the other changes of that time too.

These runs flattered it, and the gateway dropped stores when it was full: see [B1705](bugs/b1705-admission-ignores-processors.md#it-was-closed-too-soon).

## A promise that was reworded, and restored
P118 says: "A busy swarm is waited for until `--timeout`, or else for half a minute at most", and P198 the same of the Go package. For a time both added that the half minute began again whenever the swarm took another of the client's files,
lest a `put` of several large files fail behind its own stores. Nothing called for a weaker promise, so both have their old words.
Large files that have been refused now offer oldest first (`upload/refused.go`). A client has six under way, and each counts for four seconds at most, so all have their turns within the half minute unless other operators take them.

## What is left
- A store that a gateway has admitted goes on trying for that half minute. Only those behind it are refused at once.
- In an open network whose hosts are all guests, only the keeper's own meter counts.
- The forecast still has no term for processors ([B3170](bugs/b3170-the-forecast-ignores-processors.md)).
