# Undo each fix, and see whether a random seed fails

- **Problem.** Thousands of passing seeds mean little unless a seed fails when the product is wrong.
- **Options.** Write a scenario for each bug, which shows only that the scenario works; or undo each fix, and let random seeds find it.
- **Choice.** 81 small patches, each run on those of 200 random seeds that reach it. Where one escaped, we widened the faults if we could.
- **Figure.** 54 are caught, among them a bug for each of the five promises, and nine only after a [second round](#the-second-round). Of the other 27, another guard makes 16 harmless, two need chosen faults, and nine still escape.

## How
Each patch undoes one fix to the losses and stalls, or a few together, at 7d81b76. Running every patch on every seed would have taken 16,000
runs, and we had time for about 700. So each patch is a changed condition, and one build has both forms of them all. It ran seeds 1 to 200
as the product, and noted in each which patches would have decided otherwise. A run replays, so on any other seed a patch changes nothing.
Most patches were also kept to the seeds that draw a kind of fault which aims at them. No seed was given `--faults`.

A patch stops at its first catch. That counts only if the same seed passes without the patch, and if the verdict fits the patch. The product
passed 199 of the 200. Each catch was then run again from the patch alone, and broke the same promises. Three of those runs, of seeds 12 and
104, had another checksum than in the build with all patches. We do not know why.

## Caught
*Runs* is how many seeds were run with the patch. Plain `make sim SEEDS=1-N` catches it by the *seed* shown, or sooner.

| patch | runs | seed | broke |
|---|---|---|---|
| **promise 1:** the keeper commits though one first proof fails | 3 | 9 | `placed` |
| **promise 1:** that, and the client overlooks it too | 2 | 4 | `placed` |
| **promise 2:** the first stripe of a file is not checked | 1 | 1 | `true-bytes` |
| **promise 3:** a look-up names only the first 2k seats | 1 | 12 | `readable` |
| **promise 4:** the proof period is doubled | 2 | 6 | `repaired`, `counted`, `warned` |
| **promise 5:** a host with several uploads under way throws away a last slot, and keeper and client overlook that slot | 3 | 12 | `placed`, `overload`, `counted` |
| a seal frees proved slots that its list omits | 1 | 17 | `kept`, `trash` |
| a rebuild overwrites a proved slot of another file | 1 | 35 | `kept`, `trash` |
| an upload frees the finished slots that it overlaps | 1 | 17 | `kept`, `trash` |
| a proof does not make a slot kept | 2 | 2 | `kept`, `trash` |
| a drop needs no successor | 1 | 17 | `kept` |
| a host takes its successor's word, with no proof | 1 | 17 | `kept` |
| a shelf is not busy during its handover | 1 | 17 | `kept` |
| that, and a host may be its own successor | 1 | 17 | `kept` |
| a dropped shelf is deleted at once | 1 | 1 | `trash` |
| the trash lasts one deadline | 1 | 1 | `trash` |
| a host takes a second shelf of a group | 3 | 57 | `kept` |
| a host whose stray shelf is in the way is never used | 3 | 4 | `settled` |
| a keeper's key may sign a purge | 1 | 17 | `kept`, `denied` |
| a removed keeper is obeyed | 1 | 17 | `denied` |
| a set needs no signature of the network's key | 1 | 17 | `denied`, `settled` |
| lists do not follow the shelves | 3 | 11 | `repaired` |
| a file that shelves keep outside any list is `not_found` | 1 | 11 | `remembered` |
| a lost catalog waits only for the hosts in reach | 2 | 46 | `remembered` |
| a keeper checks a host's mark once, and so misses a copy of the keepers | 3 | 25 | `not-robbed` |
| the client takes the keeper's word for a store | 1 | 35 | `placed`, `remembered` |
| a complaint of wrong bytes is a strike, with no probe by the keeper | 1 | 4 | `not-banned`, `not-robbed` |
| another host's finding of wrong bytes in a routine probe is an offence, with no probe by the keeper | 1 | 44 | `not-robbed` |
| slots are written off on the rebuilder's word | 2 | 46 | `readable`, `repaired`, `counted`, `warned`, `settled` |
| each offer of a large file draws new hosts | 1 | 11 | `denied` |
| a keeper that keeps restarting keeps its share | 17 | 192 | `repaired`, `liars-caught` |
| that, and a silence is timed only by the host's own keeper | 1 | 20 | `repaired`, `liars-caught` |
| `status` does not show the age of the oldest loss | 8 | 32 | `warned` |
| `status` counts no loss that the catalog could not record, and warns of neither overdue proofs nor silent hosts | 1 | 5 | `counted` |
| tickets are given while the catalog is full | 2 | 13 | `one-copy` |
| a shelf with any hole takes no seat, so one bad file holds up the rest | 5 | 32 | `repaired` |
| a copy under the same content ID counts, whatever its root | 9 | 34 | `not-blocked` |
| a copy is retired without a challenge | 1 | 57 | `repaired` |
| a sender keeps its turn at a file for ever | 10 | 104 | `not-blocked` |
| keepers confirm a wide silence without asking hosts | 8 | 17 | `not-robbed` |
| a call back ends when the joining host hangs up | 7 | 63 | `not-robbed` |
| a trickle that ends in time passes its probe | 1 | 17 | `repaired`, `liars-caught`, `counted`, `warned` |
| a successor does not copy what it lacks, and `status` counts no stray shelves | 1 | 1 | `settled` |
| `status` warns of no old loss, overdue proof or silent host | 5 | 6 | `counted`, `warned` |
| a keeper that cannot work keeps its share, and moves out of etcd the lists that its index cannot take | 21 | 89 | `no-quorum` |

Two catches are weak: those of the stray shelf and of the copy of the keepers. Each is one small violation that fits, and we did not trace
it to the patch.

## Escaped
The reasons come from reading the code and the traces, and were tested only where a row says so. A few runs say little: these patches had 25
at most in the first round. Runs after a plus sign are the second round's. The last column says whether the ordinary tests of the patched package
failed in the first round. They did for 33 of the 34 that we tried.

| patch | runs | why | a test fails |
|---|---|---|---|
| a place is freed on the word of the log alone | 5 + 8 | the faults: none gives a shelf an old log with new slots. By reading, the old log must also name a place that begins as an unfinished upload does | yes |
| a slot is proved without a sync | 7 | another guard: an upload and a seal sync. With the upload's sync undone too, it is caught | yes |
| a host may be its own successor | 5 | another guard: a busy shelf proves nothing. Both together are caught | yes |
| a successor does not sync before it answers | 5 | another guard: a rebuild and a proof sync too | **no** |
| that, and neither a rebuild nor a proof syncs | 6 | the faults: a seal syncs the shelf moments later, and no power cut fell between | not run |
| a successor does not copy what it lacks | 7 | another guard: the shelf stays, and `status` counts it. Both together are caught | yes |
| `status` counts no stray shelves | 25 | another guard: strays are gone by the end. Both together are caught | yes |
| a host that has lost its disk counts as heard | 25 + 8 | by reading, the checker: it excuses `not_found` when the catalog and every slot are destroyed | yes |
| a claim to be building steers repair unchecked | 5 | another guard: a shelf's turn ends whatever its host claims | yes |
| that, even after a host has failed the shelf | 7 | another guard: likewise | yes |
| a shelf that is all holes takes a seat | 6 | another guard: its holes are still losses | yes |
| a keeper that cannot work keeps its share | 24 | another guard: with a full disk it moves no list out of etcd, and so still has its lists. Nine seeds of `keeper-disk-full` alone passed too | yes |
| a silence is timed only by the host's own keeper | 13 | another guard: a keeper that keeps restarting gives up its hosts. Both together are caught | yes |
| `status` counts no loss that the catalog could not record | 6 | another guard: the warnings. All together are caught | yes |
| `status` does not warn of overdue proofs | 5 | another guard: likewise | yes |
| `status` does not warn of silent hosts that are not declared gone | 5 | another guard: likewise | yes |
| miscoded slots are never written off | 5 | another guard: a hole holds up no other file, and nothing is promised of a forgery | yes |
| load that keepers ordered counts against a slow host | 6 + 2 | the faults: no link is loaded enough | yes |
| a wrong first proof is no strike | 6 | another guard: every forger here has seats, and is struck for those | yes |
| time out of a keeper's reach counts against a holder | 25 + 7 | not found out | yes |
| the keeper that times a silence gives each ping four beats | 21 + 15 | too rare: `--faults host-slow,keeper-restart-loop` catches it at seed 6, as `not-robbed` | yes |
| an unsealed stray is never a source | 6 + 6 | another guard: a stray that has to stay is sealed, and is a source at the next inventory. Both together are caught | yes |
| only good hosts are asked for a packing list | 1 | the faults: seldom reached | yes |
| a hole takes the date of a later fault | 6 + 2 | not found out | yes |
| no second host begins beside a late rebuild | 15 + 6 | not found out. We think that a rebuild's own time limit hides it | yes |
| a sender loses its turn while its commit waits on a host | 2 | the faults: seldom reached | yes |
| a group's entries leave etcd though the keeper's index cannot take its list | 25 + 1 | too rare: `--faults keeper-disk-full,keeper-disk-failing` catches it at seed 7, as `no-quorum` | not run |

Some fixes have no patch, since no simulated fault comes near them: a header of an unknown version, region labels on only some hosts, the
bounds on what many keys or a join can cost, a host that pins a seat by rewriting its record, paths that drop large packets, and what `stat`
and `verify` say of a false copy. `put --remove` is not in the simulator.

## What the escapes changed
Earlier rounds, on earlier commits, had more escapes. These are in the first table because of what we added.

| escaped | why | now |
|---|---|---|
| a shelf that is not busy | nobody asked it during a handover. We first had an attacker order two handovers at once, but they never overlapped | the attacker, as successor, passes the challenge back to its sender |
| a keeper's purge | the attacker's had no nonce, so it was refused anyway | it fetches the nonce first |
| a set that any key signs | no check said that it must be refused | `denied` does, for a purge too |
| a second draw of hosts | no check. Our first one missed it too, since an operator gets its last group back | six offers, each under a new key, must not get six sets of hosts |
| a false copy taken for the file | the patched keeper refused the fault's first forgery as a duplicate, and the rest of the fault was silently left out | the store after a forgery comes first |

Reading the faults beside the list showed three more gaps, which we closed too. A keeper's disk, the catalog or a restart loop was bad for a
deadline at most, so no repair could be late. No host had to die meanwhile. And only one keeper was ever cut off from the hosts.

A keeper's full disk had also always stopped its etcd, so the others took over whatever it did. With its session left alive, the product
failed two seeds of 164: a lone keeper went on moving groups' entries out of etcd, its index refused their lists, and those files could be
neither fetched nor repaired until it had room. A list now enters the index before its entries leave etcd.

## The second round
A second model ported the escapes that lie nearest to a loss of data, and those that the checker could not see, to 6b3d7ea. Each patch ran on
the random seeds that draw the fault which aims at it, without `--faults`, and leaving out those with the slow default code. The product
passes each seed below, and each violation names what the patch does.

| patch | why it had escaped | now | runs | seed | broke |
|---|---|---|---|---|---|
| a damaged slot is rebuilt in its place | keepers repair in place only if no host is free, and the ledger sees only whole slots | `host-mid-repair` orders that repair, cuts the power during it, and undoes its own damage. The slot must then be whole | 1 | 6 | `kept` |
| a forged header is taken for a slot | the upload had failed, and been freed, before the challenge | the upload is held open, and holds a whole small slot | 1 | 63 | `denied` |
| the trash gives up its room in the first day | the disk was 4 MiB short, and the trash smaller than that | the disk has just the room that a host keeps back | 1 | 18 | `trash` |
| drops in a group that is not whole | no check, and few drops fell in another host's silence | `kept` checks it, and `host-return` brings it about | 2 | 22 | `kept` |
| `status` does not count files that are in no list | we think that no fault left fewer than k shelves of a group that the catalog had lost | `lost-group` does | 1 | 12 | `counted`, `warned` |
| bans never wait for the admin | no check | none may follow a `status` that shows a twentieth banned. `league-forger` has up to four hosts forge in turn | 1 | 36 | `not-banned` |
| a copy whose hosts one operator chose counts for all | no check | one operator refuses two hosts, and another offers the same file | 6 | 110 | `denied` |
| uncommitted slots are not charged | no check | `operator-quota` fills a quota with them, and asks for more | 9 | 147 | `denied` |
| `status` counts no unlisted slots | only killed clients' slots were compared | hostile operators' are too, and one of their files always stays under k | 2 | 51 | `space-back` |
| *new:* neither an upload nor a proof syncs | | | 2 | 13 | `kept`, `trash`, `not-robbed` |
| *new:* an unsealed stray is no source, and is never sealed | | `brink-stray` leaves a file k slots only with a stray | 4 | 76 | `repaired`, `liars-caught`, `settled` |

The checks of quotas, chosen hosts and drops apply only while no keeper is at fault, which is a small part of most seeds. On earlier commits
the quota's patch took up to 18 runs, and that of the drops escaped 12 seeds in a row while its check had more excuses.

Two first tries at `host-mid-repair` failed. The keepers moved the shelf instead, even with most other hosts frozen. And the fault looked for the
repair's file under an old name, so it caught the patch and never tested the product. Count how often a new check applies to the product, too.

The wider faults found no bug in the product. One seed, 65, showed a fault of the checker: every keeper and every host was rolled back
to before a key was revoked, and the key was let in. That is now excused, unless one node in reach has kept its disk.
With that, the product passed 110 fresh seeds at 1166dc4, each of which draws at least two of the new or wider faults.

## Still failing
Seed 87 breaks `progress` at 7d81b76. Only 3 of its last 12 stores were acknowledged, with eight liars and two leavers among 19 hosts, and n
= 9. It is not diagnosed.
