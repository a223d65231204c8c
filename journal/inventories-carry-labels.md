# Inventories carry labels

## The problem
The one recovery of 40,000 hosts took 13 minutes, and each of its groups had one file. With the target's 51, each seat cost a keeper a description of 5.5 KB,
two signatures and a sample of two proofs: 11 KB, or 310 GB in all. That is eight minutes of five gigabit links before any other work.
Each shelf in a trash was described twice, and was a write of its own.

## What is done now
- A host's first inventory after a loss brings its labels. Eight shelves, drawn at random, are described and sampled as before. If all pass, the others go by label.
  One whose group is unknown, or whose list's hash differs, is still described.
- The trash shows its labels and list hashes too. Its rows go with the seats, in the group's one write, and it is described only if its list differs.
- A seat that is given so is *unproved* in the group's record. It is a source, and needs no repair. It makes no group whole, no slot `held`, and no copy fit for a duplicate store.
  Its loss is dated from the recovery, and it fences no earlier holder out.
- The queue of claims and its writers go by the keeper's share. A claim takes 24 bytes, where it took 104.

## What it gained
`drill scale swarm --hosts 160 --shelves 400 --files 51 --keepers 5 --deadline 3m --seed 5`, with everything on three shared cores, once each. The builds differ only by this change, and the hosts had no trash.

| 57,600 seats | before | by label |
|---|---|---|
| every seat is back after | 114 s | 45 s |
| nine tenths are, after about | 80 s | 23 s |
| a keeper's processor until the last | 23.6 s | 7.2 s |
| its most memory | 214 MiB | 161 MiB |

The last hundredth of the seats took 22 s. They seem to have waited for second inventories, behind the first proofs of all the others, but that was not traced.

What is left for each seat is a line of about 600 bytes, one signature, and a line in the second inventory. For each group it is a description, a sample, two writes, and its list in every index.
One write would do if the group's keeper made the record with its seats. That was not built: no other keeper could begin to fill its index until then.
A stray that is not in the trash is still described, and is a write of its own.

## Where "unproved" is kept
| option | why not |
|---|---|
| In the memory of the host's keeper | Another keeper hands the strays over, and a restart would forget it |
| A flag on the host's record | Only 80,000 writes. But a claim that lands after the flag is cleared counts as proved, unless each group's write has 24 more conditions: about 85 s of each member's one applying thread |
| A bit for each seat, cleared by a write for each proof | 28 million writes |
| **The same bit, cleared for a group at once** | Chosen. One more write for each group, after the recovery. Every rule reads it from the record that it has anyway |

The price: a host that has lost a few shelves keeps those seats until their first challenge, which is a period at most. A host that has lost half of them passes the eight samples once in 256 times.

## The fault
`drill sim --faults false-labels` deletes three of a host's shelves while the catalog is lost. The host goes on showing their labels, and a forged one, and answers challenges so slowly that
the scan ends first. Another host comes back with strays in the same groups. With the bit never set, seeds 2, 3 and 4 all broke `kept`, by handing over a stray in a group that lacked a slot. With it, seeds 1 to 6 passed.

A prompt liar shows nothing, since the simulator's keepers have free processors, and challenge every seat long before the scan ends. At the target they cannot.
No seed draws this fault, as it needs five times the usual groups.

## Polls of moves
A storm has 20,000 moves on each of five keepers, which have 1,536 places for long polls. The others were polled in each beat, each time with a handshake.

To poll when the pace says that a move will end is not enough: a move goes three times as fast once its host's other moves are done, and its end would be seen up to 30 s late.
So a poll also comes half a beat after the soonest end that the host's link allows. A move of 500 MB at a third of its link takes 9 polls, where it took 25, and one that speeds up is still seen within a beat.
A rebuild that *fails* is now seen up to 30 s later, unless its host goes silent.

To have the host call the keeper would be quicker yet. It was not built: 360 new connections a second to each keeper would push out those of clients.
