# Files of any size, in parts

## The problem
Checkpoints have hundreds of GB, and a file could have 4 GiB. A store that was interrupted began again, a pipe was spooled whole,
and a file lay on n hosts however large the swarm was.

## The design
A file of over 256 MiB is cut into parts of that size. A part's ID is its node in the file's BLAKE3 tree, so it depends only on the part's bytes and
start. The list of those IDs is stored last, under the file's own content ID. [The entry](kinds-of-entry.md) says which of the three it is.
Nothing is saved to resume a store: it is run again, and the parts that exist are duplicates.

Any operator can claim any ID, and other levels of the same tree hash to the content ID just as the true list does. A list is the file's only once the last
stripe of its last part has passed at its offset. `client/parts.go` has the four rules that follow.

## Options
Only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| who sets the size of a part | the network's signed set, once. The hidden `--part-size` is for tests | each client: a file would have many true lists, and anyone could store one without its parts |
| the root that `put --json` prints | a hash of the parts' roots, which no entry has | the list's root, which does not cover how the parts were encoded, so `verify` would read a whole terabyte. Or the parts' roots inside the list: there would then be no one true list |
| how parts are spread | a part goes to the open group with the fewest of its operator's parts, and opens another while the keeper has under 16 | a group for each part: 7.5 million groups at 2 PB |
| a file that 0f04413 stored whole | one more pass finds its ID. If a whole copy has the same root, it is a duplicate | going by the ID, with which a false entry would stop the store |
| a true list without its parts, beside a whole copy | a list is one more location, and a fetch goes on from another where it stopped | choosing one way at the start |
| `get` of a part's ID | `usage`, once the part's last stripe has shown that the ID is an inner node | refusing on the entry's word, which would let a false part hide a file |
| a contested ID | a keeper marks a list as genuine only once it has read the end of its last part | marking the first list that hashes to the ID |

## Measured
One run: 4 GiB and 12,345 bytes from a pipe, on 20 hosts under Reed-Solomon 16-of-17 (to spare disk), with all processes on three cores.

| step | result |
|---|---|
| `put -`, killed after 12 s | 8 parts stored |
| the same again | 15.7 s and 51 MiB of memory. The swarm then had 18 entries in 17 groups, and 4.4 GiB on disk |
| `get` | 8.4 s and 155 MiB. The bytes had the pipe's `b3sum`, and so did a range across 4 GiB through the gateway |
| `verify` with the root, and without | 1.0 s and 47 MiB; 11.0 s and 290 MiB |

One more, with 520 MiB from disk, on 26 hosts under the default code and the same three cores. 0f04413 stored such a file in 4.1 s. After the upgrade it was a duplicate, with the same root.
Another took 4.7 s in parts, with the extra pass. A `get -o` of it was killed at 341 MiB and finished by the next. It came back right with 16 of one part's hosts dead.

### At 3 GB and at 30
At 808b3dcd, once each, with parts of the real size, on 16 cores and 30 hosts under Reed-Solomon 16-of-20, as the default code would need 115 GB of disk. Every result had the source's `b3sum`, and so had ranges through the gateway.
Each killed command died halfway, and the bytes of both of its runs are given as a multiple of the file's. A whole store sends 1.25.

| | 3 GB | 30 GB | bytes moved at 30 GB |
|---|---|---|---|
| `put -`, killed and run again | 102 MiB, and 512 MiB in `TMPDIR` | 116 MiB, and 768 | 1.21, as the swarm had five of its 112 parts |
| `put` of a path, likewise | 118 MiB, in the first run | 129 MiB | 1.27 |
| `get -o`, likewise | 179 MiB | 237 MiB | 1.01 |
| `get` to a pipe | 155 MiB | 177 MiB | 1.01 |
| the gateway's `POST` | not measured | 133 MiB, and 1,024 | |
| the gateway's `GET` | 249 MiB | not measured | |

Then under the lane code, near 08c07b04 and f160ecef, on 32 cores and 40 hosts. The 115 GB lay half on a disk and half in memory. A whole store sends 3.84. Cells are MiB of memory, and MiB in `TMPDIR`.
Every result had the source's hash, except that the ID of the `POST` of 30 GB was not compared. The fetches of 30 GB had three batches under way, where there are now four.

| | 3 GB | 30 GB | bytes moved in both runs, at 3 and 30 GB |
|---|---|---|---|
| `put -`, killed and run again | 167, 768 | 198, 1,280 | 4.09, 3.88 |
| `put` of a path, likewise | 165 | 189 | 4.08, 3.88 |
| `get -o`, likewise | 268 | 291 | 1.05, 1.02 |
| `get` to a pipe | 173 | 251 | |
| the gateway's `POST` | 174, 768 | 199, 1,024 | |
| the gateway's `GET` | 264 | 405 | |
| the package's `PutStream` | 157, 768 | not measured | |
| the package's `Get` | 209 | 232 | |

So a kill cost a store about one part.

## A stream that 0f04413 stored whole
A file of 300 MB that 0f04413 had stored moved 0.4 MB when it was stored again by its path, and at first 908 MB from a pipe. Such a copy is found only by the ID of the whole, which a stream gives at its end.

| option | verdict |
|---|---|
| Hold every stream back to its end | It takes up to 4 GiB of temporary space, where 2 are allowed |
| **Hold back up to seven parts, in a network that has had a code of 0f04413** | It covers 1.75 GiB. A new network under the lane code pays nothing, and nor does a body that is announced as longer. Others send nothing until seven parts have come |
| Keepers index old files by their first part's ID, which their heads give | Not built. It is the only way that covers all sizes: the client could compare the stream with the head, and read back from the swarm what it had passed over if they differed. But keepers would have to read the head of every large old file, and keep one more index for ever |

A file of 1.8 GB that 0f04413 had stored then sent its hosts under 2% of its size, from a pipe and through the gateway. A new one of 3 GB took 1,792 MiB in `TMPDIR` there.
A stream of 1.75 to 4 GiB is still sent again. So is a shorter one while other uploads have the gateway's spare files.

## In the simulator and the drill
A store in parts is recorded as a store of each part and one of their list, so every rule of the judge holds for each, unchanged. Three seeds in ten have parts of 256 or 512 KiB and two such files.
Twelve of those took 5% more processor time than without. Seeds whose faults need a large file in one piece have none.

`drill promises` has parts of 4 MiB. With two files of up to 10 MiB, both of CI's seeds broke rules on two cores that were full, though never on those files. Seed 3 then passed with none, and with one of 4.5 MiB, which is what it has now.

## What is next
- A pipe that is over the quota fails only once it has used that up, and its parts stay. A purge of parts that no list names is not built.
  A file of known size is refused at its first new part, even if the later ones would have been duplicates.
- A store that is run again at once after a kill waits about 30 s for the tickets of the parts that were in flight.
- The extra pass is paid by every file of 256 MiB to 4 GiB, even in a network that has no such whole file.
- The drills read parts only in order, and store none through a gateway, which does not say where they lie. No fault aims at parts.
