# A simulator that replays

**Problem.** A fault seed took three minutes on real processes and never ran the same way twice, so failures went undiagnosed.
**Options.** Rewrite the nodes as state machines; run them unchanged in fake time on stock Go; or also patch Go's runtime.
**Choice.** The nodes run unchanged in a `synctest` bubble, under a scheduler that takes its order from the seed, with the drill's own load, faults and judge.
**Figure.** Two hours of a swarm take 10 to 20 s of one core. A seed replays byte for byte with the collector on, but for one case that is still open.

## Making a run repeat
A bubble fakes the clock, and leaves to chance the order of goroutines, of select cases, of timers that tie and of maps. A trial had seeded those and
turned off preemption and the collector. That replayed 300 runs of 300, but took 560 MB for eight simulated minutes. With the collector on, 1.5 to 5% of its runs differed.

| option | |
|---|---|
| state machines with an injected clock | a rewrite of the keeper, host and client, and TLS and HTTP would be left out |
| stock Go | the trial's one seed did not replay. It is what ordinary tests use |
| the trial's patches, with no collector | two hours of 36 hosts would not fit 32 times in memory |
| **one goroutine is current until it blocks, and the seed picks the next** | chosen |

Under the last, preemption and the collector change nothing, as the same goroutine always resumes. Three more things depended on when the collector ran. Pools are no longer emptied.
Maps take their seeds from the fake time and not from a shared stream, since caches of weak pointers make maps of their own. And goroutines that could run are kept by age,
so it does not matter in which order they were woken. The order is random and not first come, first served, so seeds also try different orders within one instant.

The same hook gives a true pause: a paused process's goroutines are held back while its timers fall due, as after `SIGSTOP`.

Of the first eight seeds run twice, one differed, with identical logs and records. A server closed its connections in the order of a map of pointers. It now closes them by age.

**Still open.** At 0fcace6, one of 20 seeds that were run twice differed: seed 1, on a heavily loaded machine. Both runs passed. Their logs agree for 59 simulated minutes,
and part by a millisecond at the end of a rebuild that found wrongly encoded slots. We have not found the cause. The keeper's desk and `traffic` still range over maps of pointers.

## One drill, not two
The trial had a small workload and judge of its own. We put a testbed under `drill promises` instead, with processes and the simulator behind it. The simulator so began
with 48 of the drill's 49 faults and all of its checks. Of its first 60 seeds, 8 failed, where the process drill had passed 84 of its last 85.

The drill's ledger of the hosts' disks looked at each five times a second. In proportion that would be every 12 simulated seconds, which would miss whole stores.
A simulated disk says when it is written to, so the ledger looks 5 ms after each write, and never otherwise.

## etcd
Real etcd has its own timers, sockets and files, so a stand-in has one copy of the keys and the rules of package `quorum`: a majority in touch, and a new cluster
on the best disk when that is lost. One script of 150 random transactions, with leases, limits and a watch, runs over both, and all answers must match.
Pebble, which saves the mirror, runs unchanged on its own file system in memory. So a simulated full disk does not reach it.

## Where the time goes
A seed of 33 hosts and four keepers under 8 of 24 took 20 s of one core: 21% in the keepers' ticks, four a second, and 18% in TLS handshakes. We have not tuned either.
