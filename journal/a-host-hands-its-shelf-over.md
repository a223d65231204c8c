# A host gives up a shelf only after challenging its successor

- **Problem.** One keeper's signature could drop any shelf, so a stolen key, a second running copy of the keepers or an old catalog could
  destroy files.
- **Options.** Have more keepers sign each drop; limit the rate of drops; or have the host check for itself that another host holds the data.
- **Choice.** A handover: the host challenges its successor, and trusts no keeper on that point.
- **Figure.** Each move costs one more challenge: 112 kB and 7 ms for a shelf of 60 slots and 32 MB.

## Options
We first wrote a model checker that tries every order of events for one small group. It is not in this repository.

| option | what became of it |
|---|---|
| a majority of keepers signs each drop | in the model, honest keepers sign on a catalog that one key has written to, and a second copy of the keepers is a majority by itself |
| the host challenges a successor, and pauses only reads | unsafe in three ways: two hosts each pass the other's challenge, and both drop the shelf; a successor relays the challenge to the old host; a slot is acknowledged after the challenge is drawn |
| the same, with the shelf `busy` to everything | chosen |

## What the code added to the rule
**Ask first, then challenge.** A shelf may attempt a handover only once in a period. Otherwise a successor with a tenth of the cells could
be challenged again and again until it passed. But a successor often lacks an unlisted slot through no fault of its own, and finding that
out by a challenge would have used up the one attempt. Keeping the challenge's random seed for a second try would tell the successor which
cells to read meanwhile. So the host first asks, with no seed, which slots are lacking. That answer also tells the keeper what to have
copied, even for a shelf whose head is lost.

**Reads in progress are cut off.** Reads and challenges that are under way when a handover begins fail at their next read. Waiting for them
would let one stalled reader hold a shelf on its host for good.

**Copying of unlisted slots is limited.** Only the old holder says that an unlisted slot exists. Copying whatever it names would let any
host, with an invented shelf or one whose head is lost, fill an honest host's disk. So a keeper orders a copy only from a shelf whose label
a current keeper signed, and only up to two shelves' size past the list's end. Anything else stays where it is, is counted, and waits for a
purge.

**The planner learns of strays from refusals.** A host holds one shelf of a group, and only its own keeper knows its strays. Gossiping them
would be 19 MB each time after a region of 2,000 hosts returns (arithmetic). So the group's keeper learns of a stray when the host refuses a
second shelf, at the cost of one call, and draws that host last. "No other host is free" means none that the placement limits admit: a
handover takes milliseconds, while a placement outside the limits would last.

**The catalog decides whether a group is whole.** The model challenges every seat before each drop. That would be 24 challenges a move
instead of one, so keepers go by the catalog, which may not show a lying host's loss for up to a period. The threat model says so.

## Measured
On loopback, with both shelves in the page cache, at 2 of 4; one run of each. Bytes are both ways, with the handshake.

| shelf | bytes | of the shelf | whole handover |
|---|---|---|---|
| 60 slots of 1 MiB files | 112 kB | 0.35% | 7 ms |
| 1,000 slots of 16 KiB files | 1.5 MB | 12% | 62 ms |

`drill promises` kept every promise on seeds 101 to 104 (32 hosts), with the faults narrowed to those that leave shelves behind: long cuts
and pauses, old disks, lost regions, liars and killed keepers. The slowest slot was back in 13.6 s of 30. Seed 105 (30 hosts) kept them too;
its logs show 116 moves and 106 handovers, and no repair that waited for one. Heal time in a storm was not measured again: a handover
follows the swap.

Five guards were then removed one at a time: the successor's sync, `busy`, the limit of one attempt a period, the check of proofs, and the
wait for a whole group. Each removal failed a test.

## Wrong guesses
- We took a shelf that was *stuck*, because no successor could take its slots, to be stuck for good. In seed 105 a group was sealed empty,
  11 of its shelves were found stuck, and within five seconds their file was listed after all. A host now forgets that a shelf is stuck when
  a keeper challenges the shelf.
- A keeper kept its note of a stuck shelf through inventories that lacked it, because a shelf that has lost its head appears in no
  inventory. So `status` counted a purged shelf for two periods. It showed only as a test that took 31 s under three keepers, where its work
  took 5.
