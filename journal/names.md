# Names: the listing

## The problem
Chains' tools read `BASE/NAME` over HTTP and write to S3, and an operator had to guard its list of content IDs itself. So a name must map paths
to files, and survive whatever files survive. Three aims pull apart: each write to S3 needs a version at once, a cold look-up among a million paths must
read little, and a stored file takes at least 96 KiB of disk, so 1 kB files took 100 times their bytes.
[Which version is the latest](names-after-a-loss.md) is a separate question.

## Options
| | why not |
|---|---|
| a chain of records, with a checkpoint now and then | a cold reader replays the chain, and one unreadable version spoils all after it. Not built |
| sorted runs, merged by size | a look-up reads every run, and a large merge holds up the name's writes. Not built |
| a plain B-tree | a scattered key rewrites a whole leaf. Measured below |
| **all recent changes in each version, over a buffered B-tree** | |

The smallest slots have about 20 KiB of padding between them, so carrying up to 20 KiB of changes in every version is nearly free, and no version needs its predecessor.
An inner node has the same kind of buffer, and rewrites a child only for its largest share. The format is the same for any shape, so a writer can change its own.

`go test ./internal/format/listing -bench Shapes` gives bytes written for each key, nodes stored, and the most that a look-up read:

| buffer, leaf, children | 1,000,000 in order, 4,000 a version | 50,000 in order, 32 a version | 50,000 scattered, 32 a version |
|---|---|---|---|
| **80 KiB, 84 KiB, 48** | 163 B; 2,611; 87 kB | 471 B; 537; 98 kB | 1,751 B; 1,422; 224 kB |
| 80 KiB, 84 KiB, 16 | 163 B; 2,930; 84 kB | 468 B; 568; 98 kB | 1,299 B; 1,027; 224 kB |
| none, 84 KiB, 1,000 | 172 B; 2,359; 131 kB | 526 B; 621; 69 kB | 18,874 B; 16,492; 88 kB |
| none, 2 KiB, 32 | 149 B; 70,810; 7 kB | 179 B; 5,131; 19 kB | 2,242 B; 76,539; 20 kB |

Nodes of 2 KiB were the first plan. They would have to be packed, and a fetch reads whole stripes of 256 KiB, so each height would cost up to that much, and not 2 KiB.
Sixteen children write a quarter less for scattered keys. We kept 48, as each further height is one more look-up and read in a row for a cold reader.

## Small files
Files of up to 128 KiB lie in the version itself if a batch has one stripe of them at most, so a lone small write is one store. Otherwise they go into packs
of one stripe, stored first. A row has the BLAKE3 of each packed file, so a restore knows a file that it has already without reading the pack, and does not rely on MD5.
That hash is never printed as a content ID, since fetching it would end in `not_found`.

## Measured
On one busy machine, with five cores for a swarm of three keepers and 24 or 30 hosts, 8 of 24 under the regenerating code, once each:

| | |
|---|---|
| `put --name` of 100,000 files of 1,000 bytes | 8.5 s; 13 versions and 616 stored files; **3.78 times** their bytes, by `du` of the hosts' folders |
| the same again | 9.7 s; every pack proved, and no new version |
| `verify --name` of that | 2.0 s |
| 1,000,000 files of 100 bytes, in order, through the Go package | 33 s |
| one of those paths, by a new client, the worst of 21 | **137 kB** received, with handshakes; 393 kB with the file's pack |
| the same with 16 of the 24 hosts and one keeper killed | 130 kB; 386 kB |

Under the lane code, the 100,000 files take 4.84 times their bytes. Packs were cut from 247 to 237 KiB for it, as by the layout that fills slots of 40 KiB, and the larger took 44.

## What it costs
Nothing is ever freed: old nodes and versions stay. A writer that sends one small file at a time pays for a whole version each time, about 96 KiB of disk.
While a node cannot be read, the keys below it are unavailable, and so are the name's writes once they must rewrite it.
