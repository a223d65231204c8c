# A keeper that falls behind queues its challenges, and reports the lag

- **Problem.** A keeper that was short of processor fell behind without knowing it, and blamed hosts for its own delay.
- **Options.** Queue the challenges, and have in flight either a fixed number or a number that follows Go's run queue.
- **Choice.** 128 to 2,048 challenges in flight, by the length of the run queue. The wait in the queue is the lag that `status` shows.
- **Figure.** Paused for three quarters of the time, a keeper lost no session, where it lost 10 with the fixed number. It took 304 MiB
  instead of 906.
- **Since then.** [What a proof costs a keeper](what-a-proof-costs-a-keeper.md#overloaded-keepers-overloaded-each-other) lowers the minimum, and
  sheds other work too.

## The problem
A keeper started every challenge that fell due, up to 64 for each host. Short of CPU, it would fall behind without knowing, and count its
own delay against the hosts. So challenges now wait in one queue, a host's timer starts when its challenge leaves the queue, and the wait is
the lag that `status` shows. The question was how many challenges to have in flight.

## Options
**A fixed number, held until the answer.** Hosts that stall could then take every place: at the target, 40 of a keeper's 1,250 hosts would
be enough, and the lag would stop all stores. So a challenge gives its place up when its host is silent, when it is late, or when one that
began a beat later has been answered, which shows that the wait is not the keeper's. Not measured; this is arithmetic.

**A fixed 2,048, with one goroutine checking proofs on each core.** This was my first version, and its tests passed. I then gave one keeper
with one core 320 hosts and 230,000 slots, a deadline of two minutes and a period of one second, and stopped its process for three quarters
of the time, 40 ms at a go.

**128 to 2,048, by the length of Go's run queue.** The limit shrinks by a quarter in each tick that finds over 32 goroutines waiting for
each core, and grows by an eighth while challenges are queued.

| | fixed 2,048 | by the run queue, two runs |
|---|---|---|
| lag shown | 0 throughout | up to 41 s and 32 s |
| `status` on stores | would be taken, in 8 samples of 9 | refused while the lag was over 6 s |
| sessions lost | 10 | none |
| most hosts shown silent | 310 | 106 and 70, in one sample of each run |
| shelves given up for lost | none | none |
| memory | 906 MiB | 304 and 291 MiB |

The comparison is rough. The first version was throttled for 130 s from its start and the second for 60 s after 18 s unthrottled,
and the machine's own load was 40 to 90.

## What I had wrong
The fixed limit was above the sum of the limits for each host in that swarm, so nothing was ever queued, and the backlog stood in Go's
scheduler, in front of pings and the session's renewals. The semaphore on checking proofs did nothing on one core, where goroutines queue
before they reach it. Some hosts were still wrongly shown as silent. I blamed the rule that a challenge gives up its place once a later one
is answered, and suspended that rule while the keeper is overloaded. The second run had that change, and still showed 70.

## Not done
The design says that an overloaded keeper should blame no host. As built, it lets no challenge expire while it is behind, unless a later one
has been answered. But it goes on judging silence, with confirmation from others and the whole grace: a keeper that stays behind for hours
would otherwise never repair a lost region. A keeper with only a dozen small hosts never fills its 128 places, and so never shows a lag. A
host's response time is also measured from when its challenge joined the queue, so a long queue lowers the number of challenges that the
host is sent at once. It counts as no offence.

A keeper that lacked a packing list was behind in a way that no queue showed. While its index filled, it passed over those shelves'
challenges, failed their moves and dropped complaints without probing them. Each of those now fetches its own list.

In the second run and with the first version, the keeper was throttled before it had found all the shelves of a catalog that it was
recovering. After four graces it rebuilt seats that it still took for vacant: 20, and 216. That costs traffic and loses nothing.
