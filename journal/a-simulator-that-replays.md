# A simulator that replays

- **Problem.** A fault seed took three minutes on real processes and never ran the same way twice, so failures went undiagnosed.
- **Options.** Rewrite the nodes as state machines; run them unchanged in fake time on stock Go; or also patch Go's runtime.
- **Choice.** The nodes run unchanged in a `synctest` bubble, under a scheduler that takes its order from the seed, with the drill's own
  load, faults and checker.
- **Figure.** Two hours of a swarm take [about 6 s of one core](a-faster-simulator.md). All 298 seeds that were run twice at 9cd224e, under
  load, replayed byte for byte.

## Making a run repeat
A `synctest` bubble fakes the clock, and leaves to chance the order of goroutines, of select cases, of timers that tie and of maps. A
prototype had seeded those and turned off preemption and the collector. That replayed 300 runs of 300, but took 560 MB for eight simulated
minutes. With the collector on, 1.5 to 5% of its runs differed.

| option | |
|---|---|
| state machines with an injected clock | a rewrite of the keeper, host and client, and TLS and HTTP would be left out |
| stock Go | the prototype's one seed did not replay. It is what ordinary tests use |
| the prototype's patches, with no collector | two hours of 36 hosts would not fit 32 times in memory |
| **one goroutine is current until it blocks, and the seed picks the next** | chosen |

With the last option, preemption and the collector change nothing, as the same goroutine always resumes. Three more things depended on when
the collector ran. `sync.Pool`s are no longer emptied. Maps take their seeds from the fake time and not from a shared stream, since caches
of weak pointers make maps of their own. And goroutines that could run are kept by age, so it does not matter in which order they were
woken. The order is random and not first come, first served, so seeds also try different orders within one instant.

The same hook gives a true pause: a paused process's goroutines are held back while its timers fall due, as after `SIGSTOP`.

Of the first eight seeds run twice, one differed, with identical logs and records. A server closed its connections in the order of a map of
pointers. It now closes them by age.

Later, one of 20 seeds differed on a loaded machine: its two logs diverged by a millisecond at the end of a rebuild. We suspected more maps
of pointers, and were wrong. The cause showed when another seed crashed Go's scheduler, with one goroutine in a system call and a second
chosen to run. When a coroutine of `iter.Pull` ends, Go switches to its caller without the scheduler, and our hook missed that case. The
caller then ran out of turn, and a preemption let another run beside it. With `--faults operator-miscode,client-lost-file`, 2 of 12 seeds
did not replay before the fix, and none of 12 after. The runtime now stops any run in which a goroutine runs out of turn.

Two runs that collect garbage equally often have much the same addresses, so they can agree by luck. A replay now collects about six times
as often. That at once showed two seeds in 107 that differed. Logging each draw from the seed found the cause: a `select` starts its timers
in the order of its channels' addresses, and each timer draws a number to break ties. Channels are now ordered by age. Two more ways in
which the collector could matter were closed before either was seen to:

| | options | |
|---|---|---|
| a map whose keys hold pointers, as a `netip.Addr` does | fix each loop over such a map; refuse such loops, which `net/http` and `context` make too; **leave addresses out of the hash** | such a map is searched as a list, and the run ends if it outgrows one table. That replaced five patches to `context` |
| cleanups and finalizers run outside the bubble, and could be preempted with a lock | **never run them** | a seed is too short for what they would free to matter |

`sync.Map` still hashes addresses. Nothing of ours ranges over one.

## Checksums through a refactoring
We renamed `wire` and `census`, a message's type and some private fields, reordered files, and added a function, a field and an `init` that
draws random numbers: 386 files. Eight seeds kept their checksums. What does change them is whatever changes the bytes that are sent, such
as an encoded field's name or the text of a refusal, and any change to the goroutines, timers or cases of a `select`, since those draw from
the seed.

## One drill, not two
The prototype had a small workload and checker of its own. We put a testbed under `drill promises` instead, with processes and the simulator
behind it. The simulator so began with 48 of the drill's 49 faults and all of its checks. Of its first 60 seeds, 8 failed, where the process
drill had passed 84 of its last 85.

The drill's ledger, its record of what is on the hosts' disks, read each disk five times a second. In proportion that would be every 12
simulated seconds, which would miss whole stores. A simulated disk says when it is written to, so the ledger looks 5 ms after each write,
and never otherwise.

## etcd
Real etcd has its own timers, sockets and files, so a stand-in has one copy of the keys and the rules of package `quorum`: a majority in
touch, and a new cluster founded from the most complete disk when that majority is lost. One script of 150 random transactions, with leases,
limits and a watch, runs over both, and all answers must match. Pebble, which then saved the mirror, ran on its own file system in memory,
where no simulated fault reached it. [It has since gone](saving-the-mirror.md).
