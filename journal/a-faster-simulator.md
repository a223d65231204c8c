# Making the simulator faster

- **Problem.** A seed took about 32 s of processor, or 3,600 seeds an hour on 32 cores. One round of 20,000 would have taken most of a
  working day.
- **Options.** Run less in each seed; make the idle product cheaper; let the patched runtime skip work that one process need not do; tune
  the collector and the compiler.
- **Choice.** The second and third. The first would weaken the checks, and the last gained nothing.
- **Figure.** Seeds 1 to 300 take 6.4 s each at 9cd224e, on a crowded machine. That comes to 18,000 an hour on 32 cores, which we have not
  yet run.

## How it was measured
`--profile`, merged over a fixed set of seeds, in processor seconds, on a machine with three to four times as many runnable threads as
cores. Two runs of one program differed by 3%. A change to the product changes what each seed does, so only means can be compared.

| | seeds 1 to 12, mean | largest parts |
|---|---|---|
| at first | 23.2 s | planning repairs 31%, keepers' ticks 13%, handshakes 12% |
| fewer ticks when idle, gossip once a beat, cryptography once, cheaper locks and stacks | 11.6 s | planning repairs 26%, nearly all in seed 3 |
| a planner's search that ends when no host can be found (made for other reasons) | 8.9 s | handshakes 16%, ticks 12% |

The steps after those took seeds 13 to 60 to 5.7 s, and seeds 1 to 300 to 6.4 s with the faults that had been added meanwhile. Seeds 1 to 12
cost more than most: four of them have the default code, against one seed in ten overall.

## In the product
A keeper's *tick* is its periodic check for work that is due. The timers below were capped at a second or less. The drills' short deadlines
hid that, since there a beat is shorter than the cap.

| | was | is |
|---|---|---|
| a keeper's tick, and its planner's round | four a second | twice a beat. A change in the catalog, a host's return or room for a background task brings the next tick forward |
| gossip | each second, though news of a host comes once a beat | once a beat |
| renewing a session of 90 s | each second | ten times a lease |
| a host measuring its rebuilds | each second, with none | only while it has some |

A keeper still ticks four times a second if it has more than 128 hosts, so that their pings stay spread out, or has no session, or has
challenges waiting. So the ticks at the target are as they were. The cost is that news of another keeper's host is some seconds older,
against a grace of five minutes. An idle keeper with etcd uses 25 ms of processor a second both before and after: this is no gain that an
operator would notice.

Two first tries were wrong. The end of every background task brought a tick forward, and gossip and the pings of silent hosts then caused
more than half of all ticks. And a new swarm took 10 s to start where it had taken 4, so a keeper now ticks and gossips at the old pace for
its first two beats.

## In the overlay
The overlay is our set of patches to Go's runtime and library, used only by the simulator. None of the changes below alters a result. Seeds
5 to 12 have the same checksums with `forSpeed` left out, and so the same keys, signatures and ciphertext.

| | share before | |
|---|---|---|
| verifying signatures | 4.6% | **cached.** A signature that has verified, or that this process made with a key that has verified, is not checked again. Any other is checked in full |
| X25519 | 4.5% | both ends are in one process, so the secret is (a·b)·G from the base point's tables, worked out once. Those tables are not read in constant time |
| atomic instructions in locks | 8% | the runtime has one logical processor and no preemption by signal, so ordinary instructions replace them |
| growing stacks | 3.8% | stacks start at 16 KiB and never shrink |
| page faults | | the heap asks for huge pages, and keeps them. Not measured apart |

To keep the pages we first made the runtime's `madvise` do nothing. That corrupted memory, since Go 1.26 takes such pages to be zero. We now
turn off the scavenger, which returns pages to the kernel, instead.

## What gained nothing
Each was run beside the unchanged program, on the same six or ten seeds. All gave the same checksums, but for the last, which was not compared.

| | processor | memory |
|---|---|---|
| `GOGC=400`, as it is | 6.1 s | 310 MB |
| `GOGC=150`; `1000` | 6.3 s; 6.2 s | 180 MB; 570 MB |
| a collector that stops the world | 6.3 s | 310 MB |
| the older collector, with allocation specialised by size | 6.2 s | 310 MB |
| profile-guided optimisation | 6.2 s against 6.1 | |

We had suspected the checker's sweeps of the disks, and the trace. The sweeps are under 3%, and the trace does not show.

## What is left
The profile is flat: some 75,000 calls a seed through `net/http` and TLS, nearly half of them pings, and their handshakes. Allocation is 17%
across all of that. A longer beat would be the next large gain, but would change how soon a silence is noticed. The seed in 500 that lasts a
week takes about a minute.

At 9345cde a fresh seed took about 16 s, and eight that we profiled took 23 s each on crowded cores. We looked for one new cost, and found none: the profile was as flat as before. Allocation was 15%, handshakes 13% and
keepers' ticks 10%, and no function had over 4.1% to itself.
