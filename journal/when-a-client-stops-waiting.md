# When a client gives up on a slow host or keeper

- **Problem.** A store needs all 24 hosts and a keeper, so any one of them can hang it. But a slow, honest link is silent in the same way.
- **Options.** A fixed timeout, or one that compares each host with the others.
- **Choice.** The client times hosts against each other, and pings a keeper while a call waits on it.
- **Figure.** With 2 of 32 hosts paused, 200 files were stored in 5.6 s. On links of 2 Mbit/s, a store took 16.0 s where the links allow 15.7.
- **Since then.** The waits for keepers [follow the round trips that the client has seen](one-memory-of-slow-peers.md#keepers).

## The problem
A store that never gives up on a host can hang for ever, and a store that gives up on slow, honest hosts never ends either. A sender also
sees little: socket buffers take a small slot whole, and then nothing moves until the host answers.

**Hosts.** A fixed timeout was ruled out by reasoning: a slot is 8 KiB or 512 MiB, and a link 2 Mbit/s or 2 Gbit/s. A slow link at the client's
end slows all slots alike, so `client/stall.go` measures hosts against each other. Time counts against a host only while at least half of
the others are waiting for it. A host is given up after two beats plus eight times the time that the file has taken otherwise, and sooner if
it accepts no bytes at all. Each time that a store gives up on hosts its timeouts double, so where the slow host is the only one to be had,
the store still ends.

**Keepers.** A keeper rightly holds an offer or a commit for long, while it waits for proofs. Asking a second keeper meanwhile would give
two tickets, and send clients that store the same file to different keepers. So the client pings the keeper while the call is held, and
leaves that keeper only when a ping goes unanswered and no other store has had a reply.

Measured on `holdfast dev`, one run each, with a load average of 10 to 70 from other work on the 32 cores:

| case | result |
|---|---|
| 200 files of 256 KiB; 2 of 32 hosts paused just before (deadline 2m) | all stored in 5.6 s |
| the same, with 1 of 3 keepers paused instead | all stored in 7.5 s |
| 200 MiB at `--rate 2gbit`; after a second, two hosts paused and one killed | stored in 11.3 s |
| 30 MiB to 24 hosts on 2 Mbit/s links (deadline 1m) | stored in 16.0 s; the links allow 15.7 |
| eight clients store the same 200 MiB at once | one copy; all answered in 1.2 s |
| 4 GiB in, then out | 27 s at a peak of 64 MiB resident; 7.6 s at 82 MiB |

**What I got wrong.** I assumed that a file has the client's link to itself. With `--rate 2mbit`, 32 files of 128 KiB took
95 s, where their slots need 50. `put` had started all 32 at once, and the time that a slot queued behind the other files
for the client's own limit counted as the hosts' silence. Now time spent on the client's own disk or limit counts against
nobody, and `put` starts 8 files at a time, more while they are quick and fewer while they are slow. With both changes the
same job took 53 s. A real slow uplink, which the client cannot see as it sees its own limit, has not been measured.

I also took the budget of 80 MiB for slots to bound the process. Offering 1,000 files of 256 KiB that the swarm already had
peaked at 295 MiB, much of it garbage. Reusing the slots' buffers brought that to 132 MiB. Storing them afresh, with up to
768 connections, peaks at 201 MiB.
