# A month of 40,000 hosts in the capacity model

- **Problem.** Nothing showed what the placement and repair policies do to 40,000 hosts after weeks of churn.
- **Options.** Run real keepers on a fake clock; run the policies for every host at every beat; or run them only where something happens.
- **Choice.** The last, which is `drill model`. It led us to weigh hosts by what they already hold, and to let keepers take turns at idle hosts.
- **Figure.** A month takes 20 minutes. On day 10, the new weights cut a storm's heal time from 41m25s to 29m55s.

## The problem
Drills last minutes, on swarms that were filled just before. Nothing had shown what the policies do to 40,000 hosts after
weeks of churn, which is 81 million moves. The figures are in [the record of scale](scale-of-the-first-release.md); this is how they were got,
and what they changed.

## Making it cheap
| option | cost of a month |
|---|---|
| the real keeper, on a fake clock and network | not tried: 1.2 million proofs for each simulated second |
| the policies, every host and planner at every beat | not tried: 20 billion calls of `Due`, each over 600 shelves |
| **the policies, only where something is happening** | 20 minutes. I had hoped for 15 |

A host's history is created only when a fault strikes that host, and planners run once a minute between storms. Most of what is left
is waiting for memory: a million records, visited at random.

## What it found
**A planner's round cost 10 ms before it planned anything.** It copied every idle host into a new pool, and a keeper starts a
round whenever a move ends. It now draws from the swarm's pool, and filters that only once busy hosts have most of the weight:
0.9 ms. Reading the same code showed that a few idle hosts that suit nobody would be offered a storm's whole queue, so
fruitless searching now ends a round.

**An old swarm heals more slowly than a new one.** Every host filled at the same pace, so what it held followed its age, and old hosts'
links had to send most of a storm. A host's weight now falls once its share of all shelves exceeds its share of all bandwidth. With 1,000
hosts of 2 TB and one keeper (the seeds' storms differ in size, by up to a quarter):

| | fullest host | storm on day 0 | day 10 | day 20 |
|---|---|---|---|---|
| weight by free disk and link, seed 1 | 588 GB | 24m15s | 41m25s | 33m30s |
| and by shelves held, seed 1 | 412 GB | 22m30s | 29m55s | 25m00s |
| the same, seed 2 | 415 GB | 22m05s | 27m00s | 30m15s |

On hosts of 300 GB, whose disks set a limit anyway, I could not tell the gain from the noise. Moving shelves to newcomers
would even things out further, at the price of traffic; I did not try it.

**Slow hosts finish last.** At a fifth of the link, three rebuilds at once take 11 minutes. At 2,000 hosts a storm took 29m50s, and 22m40s
once such hosts took one at a time. A host says how many rebuilds it wants. Asking for fewer is not enough, since several keepers hear one
such offer, so a host now also refuses what it did not ask for:

| keepers | a host accepts up to three | only what it asked for |
|---|---|---|
| 1 | 24m55s | 24m55s |
| 4 | 28m40s | 25m00s |
| 32 | 33m45s | 31m05s, with four orders refused for each move |

These are single runs. Later, a host's own keeper was given priority for its offers, and the others took only what has been on offer
for two beats. On 2,000 fresh hosts that cut refused orders from 1,014,000 to 36,000 with 32 keepers, and from 111,000 to 540
with four. The heal time barely moved (24m10s to 23m35s), so there the race had cost traffic more than time. Admission's
forecast [now allows for age](admitting-stores.md).

**Priority must rotate among the keepers.** Priority for a host's own keeper had been tried only on fresh hosts. On the tenth day a storm
took 38 and 42 minutes with four keepers, and 49 and 61 with 32. Part of that was the model's fault: hosts went to keepers and to regions by
the same number, and an idle host never repeated its offer, so no other keeper got its turn. The rest was real. A keeper hears offers only
while it has work, so even in the calm it moved its groups onto its own hosts alone, and a host can choose its keeper by its key. And a
storm waits for the keeper whose hosts have the least capacity. With 2,000 hosts, 32 keepers and a storm on day 6, for seeds 1 and 2:

| who has priority | heal time | orders refused |
|---|---|---|
| a host's own keeper | 37m00s, 38m30s | 120,000, 142,000 |
| nobody | 27m05s, 31m45s | 1,458,000, 1,672,000 |
| its own keeper, and only in a storm | 26m15s, 31m40s | 404,000, 400,000 |
| each keeper in turn, by the clock, and only in a storm | 24m10s, 28m30s | 371,000, 349,000 |
| the same, and a keeper gives a host up when its move ends | 24m45s, 28m30s | 369,000, 349,000 |
| **each keeper in turn, by the count of the host's answers** (3147f91) | 26m35s, 24m25s | 53,000, 39,000 |
| the same, with four keepers | 26m20s, 22m50s | 23,000, 17,000 |
| one keeper | 22m00s, 26m05s | 0 |

The four middle rows had the same two storms, of 63,000 and 73,000 shelves. The others had from 58,000 to 69,000, so the chosen way is
not shown to be faster than the clock's. It needs no clock, and wastes a seventh of the orders. In three pairs of real runs of `drill storm`,
on a busy machine, it healed in 14.7 to 16.2 s against 16.4 to 19.5.

## Wrong guesses
- I first put the cost of four keepers at over two minutes. Most of it was my own loop, in which keeper 0 always reached the
  hosts first and the last keeper's groups starved. Keepers now take their turns in a random order.
- I expected a stale queue to matter, as a repair whose order is refused waits for the next plan. Planning twenty times less often moved the
  heal time by under half a minute, so I left it.
- The model agrees with the fluid model (traffic as continuous rates, with no packets) that chose the code (18m40s against 17.9 to 23.5
  minutes), and I took that for confirmation. But both are fluid, and the light `drill storm` takes 1.4 times as long as the same storm in this
  model.
