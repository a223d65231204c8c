# One sum for a shelf

Package `format/sums` has the arithmetic and the bytes. [The second half](#in-the-nodes) of this entry is about the nodes that use it. Another model [tried to forge one](trying-to-forge-a-sum.md).

## The problem
A routine proof takes 2,736 bytes a slot. At the target that is 32 keepers that each take in 944 Mbit/s, day and night, and 237 GB a month from each volunteer.

## The options
A study by another model compared these, and built the first two.

| option | traffic | why it lost, or won |
|---|---|---|
| **Sums against secret tags** | about a twentieth | It trusts no other host, and covers today's cells. Its price is a secret at the keepers, and one reading of the archive in each epoch |
| Both holders of a lane hash it | 1/35 when calm, 1/13 in a storm | Eight guests' wrong digests put every honest slot back on Merkle proofs |
| Sums that form a codeword | small | A group must answer together, and a disk is 42% busy where it is 22% now |
| Invited hosts check each other | none at keepers | A host's word would count as a proof |

## What a review of the first design broke
The first design numbered masks by a stripe's place in the group's list, and stored the tags as one more file of the group. Each row has a test now.

| forgery or fault | passed then | what ends it |
|---|---|---|
| A row is replaced by a file of the same size, which the host never had | always | A mask follows from the root and the stripe |
| A group is tagged again after a file has joined ahead of another, which gives away the hash | always | The same. The test runs the attack with masks that are used twice as well, to show that it works |
| The keeper tags zeros that liars served | always | `Tagger.Add` encodes the file again, and compares the root |
| An erased slot of an empty file, of a few bytes, or of zeros | always, or up to 1 in 200 | Such files stay on Merkle proofs |
| A host keeps the xor of a slot's halves | 1 in 380 | Nothing. Factors have eight bits, so it has the true sum that often, and is found a period later |
| An honest host, after an earlier row is struck | never | Hosts keep the tagged rows with the tags |

Taking the root out of the masks makes the first two tests fail.

## Choices made here
- **A keeper needs no record of which files are tagged.** Since masks follow from roots, a host cannot pass for a file that has no tags. So it may name the rows that it has summed, and prove the rest as today.
  `Check` refuses a list that has a root twice, as its terms could cancel ([at first it refused only the same row twice](a-second-reading.md#sums)), and each factor follows from its own slot, so that leaving a row out draws nothing again.
- **"Too small" goes by the padding, and not by a size.** A file is left out if padding could be half of a slot, since both cells could then fall on zeros. At 8 of 24 every file from 64 KiB up is covered but for a few sizes just over 70,400 bytes.
- **A file with a stripe of zeros is left out.** In one tile both cells fall in the same stripe, so a dropped slot would pass that often. That missed shorter runs of zeros, so the tagger now [tries every challenge](bugs/b3694-tags-alone-prove-a-sparse-file.md).
  A liar that keeps its outboards, which are as small, can answer such cells today.
- **The last stripe of a tag file is short.** A full one would cost a small group a slot of 42 kB.
- **Only the lane code, and not all of its shapes.** Each data symbol of the tag file must have room for tags, and under 13 of 32 the last six are all padding. `Supports` says no. The study missed this: a leaner code would need another layout of tags.
- **Not built: factors from GF(2^64).** They would end the 1 in 380, at about the same cost in tagging. But nobody has reviewed that design, and the liar is found in the next period anyway.

## Speed
`go test ./internal/format/sums -bench . -cpu 1`, on a shared EPYC machine whose other cores were busy. Equal runs differed by up to 40%.

| | |
|---|---|
| checking, with a new key for each shelf of 60 slots, and no calls | 226,000 to 233,000 slots a second |
| tagging, with the encoding and hashing that check the root | 310 to 480 MB/s |
| proving, with every symbol checked against the root | 21,000 slots a second |
| an answer | 2,632 bytes a shelf |

The first design checked 292,000 slots a second, with no hash for each mask or factor. The keeper adds up the masks of each lane's terms first, and encodes once for the shelf, so it needs no table of the code's weights.

## In the nodes
Sums are a setting in the signed set, and off by default. With it off, eight seeds of the simulator gave the same checksums before and after the change, two of them with lying hosts and a thief.

| question | what was chosen | what lost, and why |
|---|---|---|
| What names an epoch | A random salt, and a hash of the secret | A number. Two copies of the network's folder could sign the same one, and an old copy would bring a stolen secret back. The hash lets a keeper take the secret from any other |
| When it ends | With any set that leaves out a keeper of the set before, so an overruling ends it too | A rule in `keeper remove` alone |
| One call or two | One. The host sums what it can, and proves the rest in the same answer | A sum first, and then proofs for the rest. That was the narrower change, but a host that takes most of a grace for each answer would have lost its shelves |
| A new call, or new fields | A new call | Fields. The simulator's liars change messages by reflection, so every seed with a league would have changed |
| A second try | Only the first attempt with a fresh seed allows a sum | Repeats. A host that lacks one byte could guess it in 256 tries |
| Who knows what is tagged | 45 bytes in the group's record, on which no verdict rests | Nothing. Each restart would then ask a million groups. After a lost catalog the hosts' manifests are believed if over n−k agree, so the archive is not read again |
| A new holder's tags | It rebuilds them from the others', by the code that rebuilds slots | Through the keeper: by arithmetic 2 Gbit/s at the target, which is more than the sums |
| A host that forces Merkle proofs | Its challenges get one turn in 16 while others wait, and status names it if they are late | Taking its seats, as the review advised. A host with a full disk looks the same, and then a sum would blame |
| A recovered seat's first proof | A Merkle proof | A sum. That would spare eight keepers 80 minutes after a lost catalog, by arithmetic |
| Admission | Still counts Merkle proofs on hosts' links | Counting sums. A new epoch would then leave the swarm overfull |

### Too few keepers
The first version left the pace to the queue of challenges, which goes by the processor. I expected it to fall behind gracefully, and it did not.
`drill scale sums --keeper-link 20mbit` caps the keeper's download at a fraction of what Merkle proofs need, and removes a keeper. The proofs and the reading filled the link,
and the keeper had no session from 41 s after the removal until three minutes after it. So a keeper under sums now paces both to nine tenths of its `--link`.
In one run with half as many groups, 48 hosts and a period of 10 s, it then kept its session, and asked for four more keepers after 13 s. A slot that was erased then was found in 5 s, and no other shelf was lost.
The longest wait for a proof was 97 s, and all was tagged again after 128 s.

If proofs fit the link, reading gets what they leave. If they do not, it gets four tenths, since only tags can end that. With 32 keepers little is left at first, so `plan` gives 31 days for an epoch, where reading at full speed would take 15.

### Both ways on one swarm
`drill scale sums`, medians of six runs on an idle EPYC machine. The bytes are the kernel's count both ways, with pings and packets' headers, and without spot checks, as there is one keeper.

| | Merkle proofs | sums |
|---|---|---|
| bytes a slot, 48 hosts and files of 1 MiB | 2,660 | 132 |
| slots a keeper's CPU-second, on four cores | 74,000 | 76,000 |
| the same with 192 hosts, at 107,000 slots a second | 85,000 | 72,000 |

At the target's mix of files a slot takes 136 bytes with its spot checks, where the bar was 170 (`go test ./internal/format/slot -run WhatASumCosts -v`).
**The bar of 150,000 slots a CPU-second is missed by half.** I expected the 230,000 of the arithmetic alone to carry over. In one profile, on a busy machine at only 9,000 slots a second, checking sums took 26% of the keeper's time, and the rest was calls, pings,
the scheduler and the kernel. No profile was taken at the higher rate, and nothing has been tuned. Within the check, a third goes to encoding the masks of all n slots for the sake of one. At this rate eight keepers need two cores each for proofs.

### Sums beside proofs
The fault `sums-beside` asks hosts for Merkle proofs, a sum and Merkle proofs again, all with one seed, and erases slots meanwhile. A slot that is summed and cannot be proved, or a sum that fails, fails the run.
It is in every seed that runs under sums. They never disagreed in 78 such seeds, of which 75 had the usual faults as well; three of them compared 5,390 slots. The judge is unchanged, and knows nothing of sums.

### The promises that changed
P4, P13 and P55 keep their words, and gain "**Scope under sums:** see P385". That says what a stolen secret can hide, and what a removal needs.
P107 was "Files go straight between clients and hosts. No store, fetch or repair sends a file through a keeper.", and gains "Under sums, a keeper reads each file once in an epoch, behind all other traffic on the hosts' links."

### Not done
- No swarm of the target's size has run on eight keepers. That figure is `plan`'s, from links and from 6,000 hosts for each keeper.
- No hard disk was timed. A sum reads a shelf's tags as well, which is two seeks and a 250th of the shelf.
- A sum covers no head, and the one Merkle proof covers a given slot's once in as many periods as the shelf has files. The scrub finds an honest host's.
