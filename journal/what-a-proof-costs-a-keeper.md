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

The logs showed what had happened. A session of 3 s at 7% is a fifth of a second of work, and the challenges in hand were more than
that, so renewals came late. Each lapse dealt the hosts out again, and the handshakes took a third of what CPU there was. It did not
end by itself. By default a session is 90 s, and a keeper has whole cores, so there is some 400 times the room. But nothing damps
this: keepers that are starved so far as to lose their sessions keep each other down.

## Not in either figure
A host that has no `--link` asks a keeper the time twice a second while it moves 20 kB/s or more. At the target its proofs
alone are more than that, so a keeper would answer 2,500 such calls a second beside its 625 challenges. `proofs` has one for every
three challenges, and `keepers` has none. This is arithmetic; we have not measured it.
