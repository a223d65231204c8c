# What a proof costs a keeper, and what more keepers add

## One keeper
`drill scale proofs` gave 87,000 a CPU-second against a bar of 100,000, and we blamed hashing. A profile gave hashing 26%. Copying
each proof out of its message took 10%, and collecting those copies 9%. At the target that would be worse, as each collection walks
a million records. So proofs are now checked in the buffer that received them, and only inside a callback: a proof that was read
after its buffer had gone to another call would ban an honest host.

Builds side by side on a busy machine, each with 24 hosts, where a keeper's fixed costs weigh more:

| | per CPU-second, in two trials |
|---|---|
| before | 61,200 and 52,600 |
| proofs abridged, which was done to spare hosts' links | 67,800 and 58,800 |
| and checked in place (bffb504) | 77,900 and 67,200 |

With the usual 48 hosts, the first build and the last in turn, three times each:

| | before | now |
|---|---|---|
| the shared Xeon | 82,400 to 82,900 | 107,500 to 107,700 |
| a slower machine of 8 cores, with no other work | 49,900 to 54,600 | 66,500 to 70,000 |

Hashing sixteen proofs side by side in one vector was not tried. It needs assembly of our own, and could save at most a quarter.

## Eight keepers
The old figure of 7.8 was eight times a ratio of costs per proof, at light load. Keepers that shared no work at all would have met it.
A fair one must count proofs a second from keepers that have no time to spare. But a host makes a proof at six times the cost of
checking it, so eight whole cores of keepers need fifty of hosts. `drill scale keepers` therefore pauses each keeper whenever it
has had its share of a core, and fails unless every one used 95% of that.

| try | outcome |
|---|---|
| shelves of 60 files, a deadline of one minute, 7% of a core | one keeper was fine. Of eight, three had a session |
| I blamed etcd, which ran in a starved keeper, and moved it out (9fa24f7) | the same |
| shelves of 256 files, a deadline of 10 minutes, 4% of a core (cd65e77) | 8.2, 6.8 and 7.3 times one keeper, in three runs on a busy machine |

The third try was a mistake. It eased the drill until the keepers passed, and left them as they were. The first settings are back,
with hosts that sound their links again. The drill now counts every lease that etcd grants, where it had looked at two moments, and
fails if load costs a keeper its session. Then it pauses all keepers for two leases, and fails unless they get over that on the same share.

## Keepers that kept each other down
With the first settings, each of eight keepers lost 6 to 9 sessions in under a minute. We had blamed the dealing out of hosts. A line in
the log every second, and profiles, showed three things, of which that is the last.

1. **A lone keeper lapsed too,** 7 times in one run and 3 in another, with hardly a handshake. The old drill passed it, as it had a session
   whenever it was asked. It never had room for fewer than 128 challenges, so 200 to 450 goroutines waited to run, and a renewal goes
   to the back of that queue many times. A session of 3 s at 7% is a fifth of a second of work.
2. **A keeper without a session pings nobody,** so after four beats its hosts join again, and try every keeper in turn. Handshakes took 35% of
   the CPU, and the larger part was not the keeper's own: 21% for callers, and 14% for its calls.
3. Its hosts went to the others, up to 310 each instead of 72, who greeted 128 in a tick.

The session's rules are as they were. A keeper is *starved* when a quarter of its lease has gone by unrenewed **and** its run queue is long.
Lateness alone is any election, and a long queue alone is any busy moment. A starved keeper's room falls to 8 challenges, and is earned back by an eighth
in each calm tick. Greetings, inventories and visits shrink with that room, and until it is back a strained keeper lets in 50 callers a second.
Pings and the judging of silence go on. The proofs that wait are its lag, so it says so and delays stores.

| try | outcome |
|---|---|
| the room halves at each starved tick; callers are slowed only then | of eight paused keepers, all lapsed once more: a new session is on time, so it let the whole backlog in. (The drill did not yet hold every keeper to its share) |
| callers are slowed until the room is back | a lapse 20 s in, when all of a keeper's hosts were due a visit at once, each with a handshake |
| visits and inventories shrink too | two runs passed, one of them also skipping the pings of starved ticks. That was dropped: such a keeper could hold its session and watch nobody |
| the same (39b1651), in three short runs | when the pauses began, as little as 14, 547 and 716 ms of a lease were left, and one session was lost |
| starved after a quarter of the lease, not a third; straight to 8 (4208809), in turn with those | 1,256, 1,382 and over 1,500 ms were left. In three full runs: 5.6 times one keeper; 4.0, with one relapse after the pause; and **a failure**, when a lone keeper was starved in its first burst of work |
| a keeper starts with room for 16 (bad84d9) | below |

| seed | sessions lost to load; again after the pause | proofs a second: one keeper, eight | times | lag of eight |
|---|---|---|---|---|
| 1 | 0; 0 | 7,400, 38,600 | **5.2** | 6.6 s |
| 2 | 0; 0 | 7,300, 44,200 | **6.0** | 5.7 s |
| 3 | 0; 0 | 8,400, 39,200 | **4.7** | 5.5 s |

These had 10 cores of a machine under a load of 40 to 70, and seed 1's lone keeper shared them with the tests.

**So the keepers stayed up, and the bar of 7 is missed.** One of eight checks 69,000 to 79,000 proofs in a CPU-second, and a lone one 104,000 to 120,000.
My guess is the work that grows with the swarm: it counts 576 hosts and gossips with seven others twice a second, out of 70 ms. I did not profile the
difference. Shedding has a price too, it seems: the lone keeper that kept lapsing checked 9,600 a second, in one run.

A second reader found a trap in this. One late renewal left room for 8, a staller took all 8 places, and for as long as other work kept the keeper strained
no other host was heard, nor the stall judged. A docket in which no place has come free for a beat now grows, strain or none (e0b2d0f).

**With that change it failed again.** At 6ad18af, on 16 cores, seeds 1 and 2 lost no session and gave 4.2 and 5.8 times. Seed 3 bore its load, but half a minute or more
after the pause only five of its eight keepers had a session. Its logs were not kept, so we do not know whether the growing docket is to blame, or the three
passes before were luck. So starved keepers no longer bring themselves down, but once all have lapsed they can still keep each other there.

One easing remains. etcd was taken out of the starved keepers (9fa24f7) after its one member, on 7% of a core behind its own proofs, let five of eight
sessions lapse. That was not tried again, so **a starved member of etcd is known to have failed.**

Not mended: a starved keeper sometimes hangs up on a sound member of etcd, whose answer is waiting in the keeper's own queue, and that fails the renewals
under way. More patience would slow every failover from a member that really is paused. And nothing sheds pings, so a keeper with more hosts than
it can ping would still lapse. That was not tried.

## Soundings
A host that has no `--link` asks a keeper the time twice a second while it moves 20 kB/s or more. At the target its proofs
alone are more than that, so a keeper would answer 2,500 such calls a second beside its 625 challenges. `proofs` has one for every
three challenges, and `keepers` has them too. This is arithmetic; we have not measured it.
