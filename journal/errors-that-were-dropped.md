# A review of every ignored error

- **Problem.** Repair stalled twice without a sign, because an error was dropped or logged only for debugging.
- **Options.** For each such place, either report the error or show that ignoring it is safe.
- **Choice.** A node's own lasting failure must reach `status` or the log. A peer's failure may be ignored only where a timer will notice it.
- **Figure.** We found over a hundred places. The tables list what changed, and why the rest are safe.

We listed every place in `keeper`, `catalog`, `index`, `host`, `rebuild` and `shelf` where an error is ignored, assigned to `_`, only
compared with nil, or logged at debug level. A small program over the type-checked source found over a hundred, many of them checks of a
context or of a peer's input. "Our" below means the node that meets the error. A keeper that *rests*
[leaves its work to the others](a-keeper-gives-up-its-work.md).

## Changed
| where | the error means | now |
|---|---|---|
| the mirror adds a list to the index | our disk | logged when it begins and ends; the keeper rests |
| adding a list that was fetched | a wrong list, or our disk | after a wrong list we try the next host; a failure of our disk stops at once, and is treated as above |
| syncing the index | our disk | as above. It was a warning every second, and had no effect |
| the index cannot be made again after damage | our disk | tried again with each test write, so it needs no restart |
| merging runs; syncing the saved catalog | slower look-ups; older hints after a restart | logged when it begins and ends |
| beginning a session; loading the catalog | no quorum, or the quota | logged when it begins and ends. `status` gives the first as the reason |
| any write that etcd refuses for space | the quota | its own error, in `status`, `put`, `/readyz` and the log |
| a write fails in an offer, a commit or a join | the same, or no quorum | names the quota, or why the keeper rests |
| recording a loss, or that a host is gone | the loss is real | counted in `slots_lost`, and tried again |
| a challenge is cancelled for want of a list or a write | our own failure | the proof stays overdue; the keeper rests if most challenges end that way |
| a ping, challenge or other call gets no socket | our own failure, taken for a host's silence or stall | the clock that times hosts stops, the keeper rests, and it refuses to confirm a host's silence for others |
| any background task | usually one host | a warning once a grace, while no background task of its kind succeeds |
| asking a keeper for a file's last proofs | it was late | `stat` waits for it, if nobody else knows of a proof |
| accepting a connection | our descriptors | a warning |
| a host cannot list its shelves to scrub them | its disk | a warning |
| a host cannot complain to any keeper | a liar goes unreported | a warning. Complaints have a bounded queue |

## Left as they were
| where | why that is right |
|---|---|
| a ping, a probe or an attempt at a challenge fails | it is the silence or the stall that the timers measure |
| one renewal fails; the mirror's watch breaks | if it lasts the session ends, and that is logged |
| gossip fails | that keeper's hosts grow overdue, and `status` names it |
| writing down a late challenge, a stall or a complaint | the next beat, stall or complaint writes it. The loss does not depend on it |
| ending a rebuild; sealing a shelf that lacks its list | the next challenge finds the list missing, and then the shelf is marked for repair |
| settling what an inventory found; checking a host's mark | tried again within half a grace, and `status` counts stray shelves and hosts not heard |
| syncing with etcd before a look-up or an offer | the answer is `unavailable`, never `not_found` |
| a label, seal, list, mark or list of revoked keys fails its check | a stranger's bad input: it is refused or passed over |
| opening a shelf for a new group | another host is drawn |
| revoking our lease at exit | it lapses by itself |
| the saved catalog is damaged | logged, emptied and copied again. It gives only hints |
| removing a temporary file or an old run; closing what is being thrown away; punching out a failed upload | costs space and nothing else |
| syncing a folder after a drop | at worst the shelf comes back |
| a host cannot read its free space | it takes the disk for full |
| a host cannot read its saved state, or one shelf's mark | it joins afresh. A shelf that cannot be read fails its challenge |
| reading a shelf's list to see which slots it should have | the damage is noted there, and reported in the next ping |
