# Keeping repair from doing its work many times over

- **Problem.** A seat's clock started more hosts at every step, whatever the first was doing. A shelf that was merely large was rebuilt by seventeen hosts, and a swarm that was merely slow made itself slower.
- **Options.** Longer steps; a bound on the bytes of extra moves; a challenge of finished slots; a read of the unfinished slot; a sample of sums that the host has committed to.
- **Choice.** The last, together with the measured speed of other rebuilds. Either puts the steps off, for at most half of the seat's time.
- **Figure.** One host rebuilds that shelf. On one overloaded core, a repair sends 3.0 to 4.1 bytes for each byte lost, where it sent 7.4.

## How we knew
Three runs of real processes: [B813](bugs/b813-finished-shelves-were-thrown-away.md), [B814](bugs/b814-many-hosts-rebuilt-one-large-shelf.md) and [B815](bugs/b815-a-repair-short-of-processor-fed-itself.md).

## How to check progress
A slot's root proves nothing until the slot is whole, and a shelf may be one slot. Only the last option was built.

| option | |
|---|---|
| steps that grow with the shelf | n−k liars that do no work then make a large shelf late |
| bound the bytes of a seat's extra moves | the same: the bound is on the very hosts that defeat the liars |
| challenge the finished slots | a shelf of one file shows nothing |
| read a block of the unfinished slot, and compare | a liar makes that one block when it is asked |
| **the host sends a byte of checksum for each block that it has made; the keeper then draws one, and makes it from k proved blocks** | the host cannot know which. It needs no disk read and no second kind of proof, and works under any code. A shelf of 256 MiB has 8 KiB of sums, and a check reads about 400 KB |

A check for every shelf of a large storm would be too much for the keepers' links. So the planner asks for one only when a move is about to get rivals, and would not if its claim were true.

## The rule
A move is *on course* while there is evidence that another host would do no better:
- Its latest check shows a pace at which it ends within four usual rebuild times. That counts for two moves, and must then be repeated.
- Or it is the first for its seat, and is younger than twice the median of the rebuilds that the keeper has lately timed.

The seat's steps are counted all the same. They start no host while a move is on course, until half of the time from the first order to the deadline is over. Then all the steps are taken at once.
Liars that do the work thus gain half of the time, and the n−k hosts that follow have the other half. That last call is left out when no new host could finish in time, by the links or by the speeds seen.
For that purpose the n−k slowest samples are ignored. [B860](bugs/b860-a-shelf-too-large-to-rebuild-twice.md) is what this gives up.

The same timings decide how many moves a host gets: three until it has shown its speed, and then as many as it could finish in three usual times. A host that could not finish one is a last resort.

## What each change gains
### In the planner's tests
These are the swarms of `planner/progress_test.go`, with parts of the planner switched off. They model links and processors as plain shares. Times are from the loss.

| | hosts on one shelf of 4, 10 and 16 minutes | 250 shelves of 1 MiB on one processor: moves; healed | the same, of 16 MiB | a storm of 250 that ends at its deadline | moves given to four hosts with a tenth of their claimed link |
|---|---|---|---|---|---|
| none | 2, 22, 33 | 676; 34:45 | 618; 34:35 | 307; 32:35 | 44 |
| checks alone | 1, 1, 1 | 676; 34:45 | 276; 25:40 | 262; 31:35 | 44 |
| the median alone | 2, 22, 33 | 250; 25:30 | 250; 25:30 | 250; 30:45 | 44 |
| moves by speed alone | 2, 22, 33 | 676; 34:45 | 618; 34:35 | 307; 32:35 | 12 |
| all | 1, 1, 1 | 250; 25:30 | 250; 25:30 | 250; 30:45 | 12 |
| all, but the last call is always made | 1, 1, 17 | 276; 25:40 | 276; 25:40 | 265; 31:05 | 12 |

Moves by speed saved work, but no time: that swarm healed after 17:35 in every row. With no last call at all, n−k working liars kept even a shelf of one minute for 38 minutes or more.

### On real processes
Forty-eight hosts, five keepers and twelve clients shared one core, which was four fifths busy before the loss. The deadline was two minutes. Three hosts were killed, and a keeper for 30 s.
Each row is one run on a busy machine, so the heal times are rough. The bytes are those on loopback, less an estimate of the clients' own.

| | healed after | bytes for each byte lost | rebuilt shelves on disk, for those lost | sessions lost |
|---|---|---|---|---|
| before | 98 s | 7.4 | 161 for 102, and 159 more had been dropped | 13 |
| finished shelves are resumed | 54 s | 4.2 | 129 for 92 | 7 |
| and moves on course get no rivals | 54 s | 3.0 | 108 for 97 | 5 |
| every change, on a busier machine: the core was 92% busy before the loss | 74 s | 4.1 | 106 for 90 | 4 |

A storm that is short only of links gained nothing. This is one run each of `drill storm --hosts 40 --k 4 --n 12 --deadline 2m --link 1200kbit --weight 4.5 --mean-size 1MiB --slow-speed 0.25 --liar --random 0.075 --over 0 --restores 1`.
The two runs lost different amounts, and like runs differ by about 5%. Extra moves already yield on full links.

| | lost | healed after | seconds for 100 MB | wire bytes for each byte lost |
|---|---|---|---|---|
| before | 234 MB | 185 s | 79 | 2.53 |
| with every change | 256 MB | 211 s | 83 | 2.62 |

That storm is far past its deadline, so the liar's shelves did not wait until its end. They wait for two thirds of their own deadline, which is all that the promise allows. Their part of the traffic was not measured.

## What failed
- **The first checks found no blocks.** A rebuild reads two batches at once, so blocks appear 4 MiB at a time. On a slow link that is longer than a step. A move now has that time before it must show anything.
- **Giving every move the median's allowance let liars take it in turn,** and the test of n−k liars failed. Only a seat's first move has it.
- **Resuming after any unexplained failure** would have let a host that makes each swap conflict keep the seat for ever. Only a list of the keeper's own errors counts.
- **Leaving the order standing was not enough.** In two runs of six, a keeper took over a group with news of the hosts from before the order, and drew new hosts. It now waits four beats before it repairs a group that has just become its own.
- We first meant to make the last call at the deadline less an estimate of a rebuild's time. No estimate suited both a storm and a very large shelf. Half of the time needs none.
