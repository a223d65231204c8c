# One sum for a shelf: the format

Package `format/sums` has the arithmetic and the bytes. No node uses it yet, so no promise has changed.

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
- **A file with a stripe of zeros is left out.** In one tile both cells fall in the same stripe, so a dropped slot would pass that often. Shorter runs of zeros, and files of one repeated byte, can still give a liar that keeps its tags the true sum.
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

## What nodes must add
- The secret of an epoch comes from the network's key, and never passes through etcd.
- A tag file's slot and its rows lie beside the shelf, and may be deleted at any time.
- Only keepers may ask for sums. A failed sum gets no second try, and blames nobody: the same seed is then asked for Merkle proofs, within a budget.
- One slot of each shelf, and every first proof, handover and `verify`, stay on Merkle proofs.
