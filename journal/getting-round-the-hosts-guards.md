# Getting round the hosts' guards

Hosts now keep what they have proved, hand shelves over themselves, and obey only the signed set. Someone who wrote none of that tried to get round it.
No order freed a slot that a host had proved. But we found eight faults beside that rule, and three of them defeated the remedy for a stolen key: remove it, and `untrash` within the day.
Each was first shown by a failing test, and is mended. A [second reader](#a-second-reading) closed three more, got round two of the mends and the bound on generations, and found a way
to free a proved slot that takes a bad sector in the log. Those are mended too. What remains is listed at the end, and in the threat model.

Host keys are free, so a stolen keeper's key can always send shelves to the trash. Most of the effort therefore went into the trash and the way back.

## What worked
| attack | what happened | the mend |
|---|---|---|
| a keeper hides a copy of a slot inside an unfinished upload, for a client that it tells "already stored" | the host passed the client's challenge, on bytes that the next seal frees. Only a keeper's challenge looked at the log | both go through `SlotToProve` |
| a thief takes a host over its limit, and waits for a restart | any excess at the start counted as the volunteer lowering the limit, and emptied the trash on its first day. Later copies of a log's page are written without a reservation, so rebuild orders are enough | the host remembers its last limit. Only a lower one takes from the trash, and only the excess, so refilling the host gains nothing |
| a thief keeps drops waiting until after `untrash` | the signer was checked only on arrival, and a stalled successor holds up the queue for a move | it is checked after the wait, and again before the shelf goes |
| a thief deletes a host from the catalog, and pings it | the host never joined again, so it heard of neither the removal nor `untrash`. The test plays only the pings | about once in a deadline, a host asks a keeper from its own settings for the set |
| a thief signs a label and a short list with the highest mark | after its removal, no keeper could sign that shelf again, mend it, or put its list back | a void label or seal gives way to any other |
| a write through a shelf that was opened before a handover | it was accepted, and the successor was not asked for that slot. Nobody could have been shown a proof of it | it is `busy` |
| the only free host has a leftover shelf that no successor can take | the repair waited for a purge, as the runbook says, and the purge for a whole group. Still so after two minutes, at a deadline of 20 s | the group's keeper offers that shelf for a purge |
| one `fsync` in 23 fails on 9 hosts, for 15 s | a shelf whose sync had failed took no write until it was dropped, and a drop now waits for a whole group. 16 slots were still lost two deadlines later | the next label copies the shelf to a new file. The same trial is whole within seconds |

For the last we also weighed dropping such a shelf at once, which is what the handover forbids, and writing its pages again in place, which could tear the only copy.
Asking for the set costs a swarm of 40,000 hosts 22 calls a second in all (arithmetic). Asking a keeper that the host had been told of would be no use, since the thief tells it.

## What did not
| attack | outcome |
|---|---|
| four callers race uploads, cut-off uploads, rebuilds, lists, labels and drops at overlapping offsets, while one disk call in 100 fails, reads apart, with power cuts | 3,000 runs, 26,303 proved slots, none harmed. Taking out either of two guards failed the first run. `shelf/orders_test.go` keeps 25 runs |
| a removed key signs a list of one empty file for 768 shelves | none obeyed; 240 of 240 files read |
| a current key does the same | all obeyed, and no byte freed; 240 of 240 read. A deadline later `status` still counted 921 slots as unlisted, and warned of one file |
| a current key puts the highest marks and empty lists on 12 shelves, and is removed | with the mend above, all were signed again within a deadline, and all files read throughout |
| a current key gives its own hosts copies, under labels of a later generation | honest hosts still had all 12 shelves, and every file was read with the thief's hosts off |
| a copy of the keepers runs for 45 s, in three ways | 79, 72 and 26 new files, and all 240 old ones, read; no slot lost, no warning |
| the keeper and k hosts go back to a snapshot | the file is read, and has all its slots again |
| ten slots forged inside uploads, and then a lost catalog | 10 of 10 files read, with 24 slots each |
| slot headers of an unknown version on 7 hosts of 9 | nothing freed; 10 of 10 read once the bytes are put right |
| five power cuts in mid-store; errors injected into five kinds of call | 290 of 290 and 174 of 174 files read, and all whole |

Existing tests cover relayed challenges, two hosts that succeed each other, a namesake of a trashed shelf, filling a host, a replayed `untrash` and a clock that jumps. We read that code and found no way round.

## A second reading
Someone who had written neither the guards nor those mends went next. Each row was first shown by a failing test.

| attack | what happened | the mend |
|---|---|---|
| a keeper repeats a purge, or holds it back until a store has been acknowledged on its slots | they were freed for good, in four stories of four | the purge quotes a nonce of the host's. A challenge or rebuild of one of the slots voids it, and so does its use, or a restart |
| a drop comes while reads fail | the successor was asked for 0 slots of 2 | a read error outside the logged places refuses the drop |
| **the newest copy of a log's page cannot be read** | an older copy brought back the place of an upload that had been given up. A seal, upload, rebuild, mend or purge of that place then **destroyed a proved slot inside it**, and a drop did not ask for that slot | before a place is freed or mended, the host looks inside it for another header, unless it has its own or this process found it blank |
| a thief leads the catalog through several leaps of generations, each within the bound, and the catalog is then lost | honest labels were out of the new catalog's reach, so its own would be refused as older | the bound is 262,144 generations for each signed set, and not a distance from the last generation |
| a thief signs 4,096 marks beyond the bound | the catalog forgot every true generation | such marks get half of its memory at most |
| a volunteer lowers the limit by 4 KiB, on a host that was over it | the whole excess came out of the trash: 4 shelves of 4 | no more than the difference: 1 of 4 |
| the copy after a failed sync, when the log is lost and the last slot ends in a hole | the copy was short, so **the slot lost its end** | it takes the file's length |
| the same copy, of a damaged shelf, or when the folder's sync fails | the host forgot the damage, or that the copy was not durable yet, and reported none | it keeps both |
| a challenge outlasts the copy | the host took its old file for a lost shelf | `busy` |

A purge that expires would still be good for its lifetime, and would need a clock. One that is obeyed once can be held back. Only the host knows whether
anybody has relied on a slot, so the nonce is its own. An inventory, or a challenge of other slots, leaves it good, or no purge of a busy shelf would get through.

Refusing every drop after any read error would keep each shelf with one dead sector on its host. Now a shelf still goes if only its head, only its log
or only its slots are unreadable. Looking inside every place before freeing it would let an operator pin an abandoned upload by forging a slot in it, hence the exceptions.

What did not work: the racing orders again, with one call in 200 failing, reads too, and one sync in 12, and power cuts: 1,500 runs, no proved slot harmed. With a copy that
ignores read errors it fails at once. But it did not find the
fault in the log, which came from reading, as did the others. A disk that is full before the copy, or fills during it, costs neither the shelf nor the trash. We read the other six mends and
found no way round; we ran only their existing tests.

## A third reading
Someone else again attacked the latest mends, and the client's challenge. Each row was first shown by a failing test. All need a keeper's key or a fault beside the attack.

| attack | what happened | the mend |
|---|---|---|
| an older copy of the log brings back a place, and a proved slot begins before it and reaches into it | a mend or purge of that place **destroyed the slot**. Only headers inside the place were looked for | the host searches all that its log does not surely account for, once for each reading of the log |
| the same, with the slot inside the place and no upload cut short at its start | the place seemed a damaged slot, and a drop did not ask for the one inside | a drop makes that search too |
| a keeper says "already stored" of the first file of a stalled upload | the host confirmed a slot that it had not synced, and **a power cut lost it** | it syncs before it confirms a duplicate. We did not measure the cost |
| an upload begins while a challenge waits for a header, and has a slot forged at that offset | the slot was opened for a proof, and then freed with the upload | the log is consulted again after the read |
| after a lost catalog, a host shows a mark above the new generation: a removed key's, or a true one that comes late | shelves that were rebuilt during the wait counted as heard, so it ended with half of the seats unheard, and keepers said **`not_found`** | generations that the catalog has begun during the wait never count |

A purge raced a challenge and an inventory 3,000 times: 534 proofs and 2,466 purges, and no proved slot freed. Partial files and the client's side of the challenge were only read.
One way round the bound on generations is not mended (ran, on the function alone): a mark that a thief signs for the next set's bound. It is in the threat model.

## A fourth reading
Yet another reader attacked those mends, and got round them in four ways. Each row was first shown by a failing test. Nobody else has yet attacked the mends below.

| attack | what happened | the mend |
|---|---|---|
| an upload holds the forged header of a larger slot, and a bad sector takes that upload and the next slot out of the log | the header was taken as proof that the place was that slot's. A mend or purge of it **destroyed the next slot**, which had been proved | only a whole slot spares a place the search for other slots. A place that is not in the log is searched too |
| the same, and an older copy of the log has the forged slot's place | a drop did not ask the successor for the next slot | a header that follows bytes which the log does not account for counts only if its slot is whole |
| between a client's upload and its challenge, a keeper removes the shelf and begins it again, and an operator sends the same slot in an upload that stalls | only duplicates were synced, so the host confirmed the slot, and **a power cut lost it** | the host syncs unless the upload that wrote the slot has. The usual store still syncs once |
| during a wait, a host shows a mark of the wait's own generation at a later revision, as a stolen key or a snapshot can bring about | all of that generation counted as lost, so its rebuilt shelves counted as heard, and keepers said **`not_found`** | shelves count only if they were ordered after the last revision that the catalog knows of it |

The first mend has a price (by reading): a damaged slot with a forged one inside it can no longer be mended in place or purged, once the log has been read again.

## What remains
- **A wait can still count its own rebuilds** (by reading), if the catalog is lost again or put back to before them, or if 256 more generations begin, as a stolen key's marks can cause.
- **A whole forged slot can cover a true one** (by reading), if its maker knew the true one's bytes, and an old copy of the log has the forged place and lacks the true one.
  A purge of that place then frees both, and a drop asks only for the forged one.
- **A file system without holes** (ran, on a stand-in). Shelves work, at 2 MiB more each. A ticket for an offset of 64 MiB took a host with a limit of 16 MiB to 68.
- **What a thief writes to the catalog outlives its key** (by reading). Seats that it gives its own hosts are honoured, so the runbook now says to revoke those hosts.
  A generation number that it writes there directly is believed too, and a very high one keeps later generations from rising.
- **A catalog that is lost before the thief is removed** (by reading) may stay below the generation that the thief led to, until the first one that begins after the removal.
- **A shelf whose sync has failed needs room for its copy** (ran), under the limit too. On a full host it takes no write until there is room or the host restarts.
- **A restart forgets a failed sync** (by reading). Until the page cache lets go, a successor could prove pages that never reached its disk. The old shelf is then in the trash.
- **The purge of a leftover shelf has no nonce** (by reading). A keeper can repeat it after `untrash`, and the shelf goes to the trash again.
- **A shelf that can never be read again stays** until its volunteer deletes it. So do the remains of an upload that has a forged slot inside, if the host crashed during it (by reading).
- **`leave` waits without end** for a shelf of a later version, or one whose group is never whole (by reading). It names them, but does not fail.
