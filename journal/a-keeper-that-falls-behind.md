# A keeper that falls behind waits in a line that it can see

## The problem
A keeper started every challenge that fell due, up to 64 for each host. Short of CPU, it would fall behind without knowing,
and time its own delay as the hosts'. So challenges now wait in one line, a host's timer starts when its challenge leaves the
line, and the wait is the lag that `status` shows. The question was how many to let out at once.

## Options
**A fixed number, held until the answer.** Hosts that stall could then fill it: at the target, 40 of a keeper's 1,250 would do,
and so stop all stores. So a challenge gives its place up when its host is silent, when it is late, or when one that began a beat
later has been answered, which shows that the wait is not the keeper's. Not measured; this is arithmetic.

**A fixed 2,048, with one checker for each core.** This was my first version, and its tests passed. I then gave one keeper with one
core 320 hosts and 230,000 slots, a deadline of two minutes and a period of one second, and stopped its process for three
quarters of the time, 40 ms at a go.

**128 to 2,048, by the length of Go's run queue.** Room shrinks by a quarter in each tick that finds over 32 goroutines waiting for
each core, and grows by an eighth while there is a line.

| | fixed 2,048 | by the run queue, two runs |
|---|---|---|
| lag shown | 0 throughout | up to 41 s and 32 s |
| `status` on stores | would be taken, in 8 samples of 9 | refused while the lag was over 6 s |
| sessions lost | 10 | none |
| most hosts shown silent | 310 | 106 and 70, in one sample of each run |
| shelves given up for lost | none | none |
| memory | 906 MiB | 304 and 291 MiB |

The comparison is rough. The first version was throttled for 130 s from its start and the second for 60 s after 18 s of peace,
and the machine's own load was 40 to 90.

## What I had wrong
The bound was above what the hosts' own windows allowed in that swarm, so no line ever formed, and the backlog stood in Go's
scheduler, in front of pings and the session's renewals. The checkers' semaphore did nothing on one core, where goroutines queue
before they reach it. I blamed the remaining false silence on overtaken challenges giving up their places, and stopped that while
the keeper is strained. The second run had that change, and still showed 70.

## Not done
The design has an overloaded keeper judge nobody. This one lets no challenge expire while it is behind, unless a later one has been
answered. But it goes on judging silence, with witnesses and the whole grace: a keeper that stays behind for hours would otherwise
never repair a lost region. A keeper with only a dozen small hosts never fills its 128 places, and so never shows a lag. The judge also times a pass
from when the challenge joined the line, so a long line narrows a host's window of open challenges. It is held against nobody.

A keeper that lacked a packing list was behind in a way that no line showed. While its index filled, it passed over those shelves'
challenges, failed their moves and withdrew charges untried. Each of those now fetches its own list.

In the second run and with the first version, the keeper was throttled before it had found all the shelves of a catalog that it was
recovering. After four graces it rebuilt seats that it still took for vacant: 20, and 216. That costs traffic and loses nothing.
