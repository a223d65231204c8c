# What the simulator found

- **Problem.** The simulator runs the real keepers, hosts and clients at the true deadline, under the faults and checks of `drill promises`.
  On its first day about one seed in eight failed.
- **Options.** Any failure may be a bug in the product, in the checker, in the drill's faults or in the simulator.
- **Choice.** Each failure was traced to its cause before anything was changed. This page has a row for each cause.
- **Figure.** Of the first 69 causes, 42 were in the product, 24 in the checker, 2 in the drill and 1 in the simulator.

A seed replays only on the commit where it was drawn, since a new kind of fault changes every draw. The name in brackets is
[the check](../internal/drill/verdict/doc.go) that failed. To *retire* a copy is to write it off because its file has been stored again.

| what happened | the cause | the fix | what was wrong |
|---|---|---|---|
| A host that gave readers ten bytes a second kept its shelves for over an hour (`repaired`, `liars-caught`) | A probe gives each read the grace, and at the true deadline that is enough to trickle a small file | A reply that has begun must keep a least rate. We also tried following each slow probe with probes of the host's largest files. That fixed three seeds of four, but not one whose host had only small files, so we dropped it | product |
| A slow host lost its seats after the catalog was lost (`not-robbed`) | The host waits ten seconds for its join to be answered, and the keeper's call back to it ended when it hung up | The call back has the whole grace | product |
| A slow host was declared gone when its keeper restarted (`not-robbed`) | The keeper that times a silence across such a change gave each ping four beats | It also keeps one ping open for the whole grace | product |
| A fetch failed with k sound slots, one of them on a slow host (`readable`) | A reader gave its last source 20 s, whatever its caller's timeout | With a timeout, a search that gave up on a host is made once more, and waits a whole grace. Refusals still fail at once | product |
| A fetch failed seconds after the only member of etcd lost its disk (`no-quorum`) | The keeper had learned of the group from its first host, and the reader took that list of sources as final | A look-up says that a recovery scan is under way, and a reader with a timeout asks again | product |
| A file was unreadable for ten minutes, with k slots on running hosts (`readable`) | The k-th was on the shelf of a move that had been called off. Only a sealed shelf could become a source | Any shelf that keeps a slot becomes a source once its seat's holder is gone | product |
| The repair clock stopped when a keeper without etcd was down | The checker counted a quorum over all keepers | It counts etcd's members | checker |
| A keeper that was cut off from its hosts gave their seats away (`not-robbed`) | Their shelves had holes, and the two graces that a holder has to fill them ran on while the keeper could not order it to | Time in which the keeper cannot reach the holder does not count | product |
| A file that a crowd stored was kept six times (`one-copy`) | One host stalled its first proof. Every five seconds another sender was let in, and the other hosts keep what they prove | A sender keeps its turn while its commit waits on a host | product |
| It was still kept twice (`one-copy`) | An attempt that fails at one host is proved on the other hosts, which may not free it | The checker leaves out such a try. The space is not given back | checker |
| `status` did not warn of a dead copy (`warned`) | The file had been stored again, and the copy was counted as retired | That needs no warning | checker |
| A sound copy was no longer repaired, and its shelves stayed until a purge (`repaired`) | Damage to another file of its group made their shelves count as lost. The file had a second copy, and so was retired as dead | A copy that k shelves prove is not retired | product |
| `status` stopped warning of an old hole (`warned`) | The hole took the date of a later fault of its seat | A seat keeps the date of its holes | product |
| `status` did not count a dead copy after the catalog was lost (`counted`) | One slot was left of it, and its file had been stored again | Nothing need remember such a copy | checker |
| `status` counted no loss while every host was frozen and the catalog lost (`counted`) | It warned that it was waiting for hosts, but had no count of seats, and the record went by that count | The record goes by the warning too | drill |
| A lost seat stayed empty for over 30 minutes (`repaired`) | Two rebuilders in turn reported false progress, and each was given half the deadline | A move that is late gets [a second host beside it](hostile-actors-in-the-simulator.md#a-second-host-beside-a-late-rebuild) | product |
| Hosts refused every in-place repair of a group, long after a stolen key was removed | That key had signed a mark of the highest generation. The next number wrapped to zero, so every new label was older than the ones on the shelves | A catalog does not go above a mark that is over 65,536 generations ahead | product |
| Seats moved after a stolen key's orders (`not-robbed`) | Hosts obey every keeper in the set | The checker excuses the seat of a shelf that got such an order, and nothing else | checker |
| `status` did not count a lost slot of a file that a lying keeper had acknowledged (`counted`) | That keeper had not committed it, and it joined its list at the next inventories | The checker allows such a loss one more period | checker |
| A group was never served or repaired again, and stores stopped (`readable`, `repaired`) | A power cut took the keeper's index while the group's hosts were away. The keeper asked only hosts in good standing for the packing list, and it needed that list to challenge them and so restore their standing | Any host in reach is asked | product |
| A file with five slots in reach could not be read (`readable`) | Four were on shelves rebuilt just before the keepers were rolled back. Each was to be compared with its seat's shelf, whose host was gone, and so never became a source | A shelf whose claim is undecided is a source all the same | product |
| One file was kept fifteen times (`one-copy`, which now checks this) | With the catalog at its quota, keepers still gave tickets. Hosts proved and kept each try, and its commit failed | No ticket while the catalog is full | product |
| `not_found` for a file with one slot left, after nearly all machines were rolled back (`remembered`) | Nine tenths of the seats had been heard, and the slot was on a slow host | With fewer than k slots, the keepers have a deadline to hear of them | checker |
| A copy was not repaired once its hosts came back (`repaired`) | The file had been stored again meanwhile, and the copy retired | The new copy is judged instead | checker |
| Honest hosts lost seats to a copy of the keepers, and to a lost catalog that had just listed their file again (`not-robbed`) | Each of those catalogs filled seats that it believed vacant. No file came nearer to loss | Both moves are allowed | checker |
| A power cut took a slot from the trash (`trash`) | It had been rebuilt on a disk whose syncs failed, and was never seated | Such a slot may be lost | checker |
| One host's every inventory failed (`settled`) | Its stray shelf was the last with a list that the keeper lacked, and only hosts with seats were asked for it | An inventory takes the list from the shelf at hand | product |
| A seat seemed to be taken from an honest host (`not-robbed`) | A rolled-back catalog had given it back to its first holder, which then fell silent | The checker follows such a return | checker |
| The keepers never took their catalog for complete again, with no warning (`settled`) | A group's only file was retired, so its shelves were dropped. A power cut then took the last copy of its list, from the index | The index is complete without such a list. A list that is lost with all its shelves for another reason still has this effect | product |
| `status` warned of a loss 47 minutes after the catalog was lost (`warned`) | A vacant seat was dated from the end of the recovery scan, which a slow host put off for 20 minutes | It was dated from when the keeper first saw it, which a restart reset. Another seed showed that, and the group's record now has the date | product |
| A host that stalled on proofs kept its hole in an acknowledged file for 53 minutes (`repaired`, `liars-caught`) | A new rule, not yet merged, moved no seat for a file that only some seats had proved. After a lost catalog that can be any file of an open group | The rule leaves out what is listed in a recovery | product |
| Slots stayed lost for good after a stolen key's orders, and honest seats moved (`settled`, `not-robbed`) | The key had signed a file that nobody has into a list, which any keeper can | The checker excuses each such file that a look-up shows. Nothing takes it out of the list again | checker |
| A seat was taken from an honest host after the catalog went back (`not-robbed`) | The old catalog had given it back to a liar, and it was the liar that lost it | The checker follows a seat back to its older holder | checker |
| A stalling host kept a lost slot for 36 minutes (`repaired`, `liars-caught`) | Its seat had holes, and it was given four attempts to repair them in place before another host was drawn. It stalled the proof of each for a grace | Stalling that proof, while answering pings, now uses up three of the four attempts | product |
| A seat was moved just after its hole had been filled (`not-robbed`) | That is allowed, but the hole was the one file of the group that the checker follows, and it looked only at the others | It dates the shelf by its first slot | checker |
| `status` did not count a rotted slot (`counted`) | Nobody had found the rot. `stat` had reported the same index of the file's other copy as unsound | Such a report counts only if it names the slot's host | checker |
| The slots of a killed client stayed (`space-back`) | It had sent them all and had them proved, but one host had discarded its slot, so the checker took that one for unsent | Each such host explains one unseen slot | checker |
| `status` did not count the shelves of a trickling host, just after a 33-minute outage of 31 hosts in 38 (`counted`, `warned`) | Failed probes of a slow host do not count during a storm, and `status` said nothing of complaints that wait. The host's shelves moved six minutes after the outage | A complaint has a date in the catalog. Any keeper's `status` counts those with no verdict after half a deadline, and warns, and the checker treats that warning like one of overdue proofs. In the same run `status` named the host from 15 minutes to 38. The shelves move no sooner, and a storm still stopped routine probes, so nobody complains of a host that nobody reads in a storm | product |
| One store left 246 copies of its file, and the seed took minutes | Too few hosts were honest for a group. The client tried again every two seconds, and hosts keep what they prove | It waits longer after each failed attempt. The copies are fewer, and still not given back | product |
| A seat went between two lying rebuilders for two hours (`settled`) | The planner prefers a host that has failed to one that is worse placed, or has a stray shelf | After four failures those that have failed come last. That can still outlast the deadline | product |
| Again `status` did not count a rotted slot (`counted`) | `stat` was speaking of a miscoded forgery under the same content ID, on the same hosts | For such a file, the deadline for the rot starts only with the scrub | checker |
| After every keeper went back to an old disk, the wait for hosts never ended, with all hosts running (`settled`) | A list was recovered from the first shelves to answer, and the other seats got a hole for every file, though they kept them. With nothing to prove, those seats did not count as heard from, and their in-place repairs gave them new labels. One seed was 25 seats short, and had 25 such repairs | Such a shelf is asked for a listed file that it says it keeps. A shelf that is repaired before it is asked still never counts | product |
| A host kept its trash for over eight days (`trash`) | The age of a file is saved in its name, and the folder was not synced after the renames. A power cut on the third day brought back the names of the first | The folder is synced | product |
| Two honest hosts lost their seats within a second of the catalog going back (`not-robbed`) | A keeper that runs no etcd loaded the old catalog between two ticks. It planned from that and its last view, in which the recovery scan was over, and seated the new shelves under its next session | The write that moves a seat requires that the recovery scan of the catalog's own generation is over | product |
| A lost file could not be stored again, though another store succeeded (`not-blocked`) | Only n hosts were left, and one refused every slot. The other store was a duplicate, which needs no hosts | Only a new file shows that there were hosts for one | checker |
| A seat went back from an honest host to the trickling host that it had replaced (`not-robbed`) | A copy of the keepers had had the trickling host repair its shelf in place, under a later generation. When the keepers took that generation in, the later label won | A sealed shelf that the catalog has ordered since it last started yields to no label. We first ruled out only hosts with a recent offence, but in two more seeds the copy's host was honest, and soon died | product |
| A file was never repaired after a rollback (`repaired`, `warned`) | A stolen key had sealed a false list on some shelves. The group was recovered from one of those, and its junk overlapped the true file | A list is not taken from a shelf that keeps a slot which it overlaps. Our first fix was for removed keys alone, and two more seeds failed | product |
| A move that was ordered before a snapshot, and seated after it, lost its seat (`not-robbed`) | Only the generation of the hosts' highest marks counted as lost, and new sets had begun later ones | So does the generation that the catalog went back to | product |
| A seed crashed Go's scheduler, and a few did not replay | The patched runtime [lost track of whose turn it was](a-simulator-that-replays.md) when a coroutine ended | It follows that switch too, and checks the turn | simulator |
| A seat seemed to be taken from an honest host, long after a copy of the keepers had run (`not-robbed`) | Both catalogs had filled it. The recovery scan chose the copy's shelf, which had come first, and its host later died | The checker follows a seat back to a shelf that the copy ordered | checker |
| The file of a client that vanished was listed and made whole (`space-back`) | A host that was away at the seal dropped its shelf with one unproved slot, and later took the shelf back from its trash. It then keeps every finished slot, as after a restart. That made k | Such a slot may stay, if `status` counts it. To free it at the drop would destroy bytes on a keeper's word | checker |
| Lost seats stayed empty past the deadline under colluding groups of rebuilders (`repaired`) | The planner went by what hosts said of their progress and of being busy, and took a worse host only after four failures | A shelf has [a turn](a-turn-for-each-shelf.md), and the hosts that are tried double with each | product |
| A holder that never finished was asked again and again to repair a partial file in place (`settled`) | No other host may be asked for such a file | It is left alone for four hours | product |
| Every seat of a group was ordered to repair its shelf once a grace, for ever (`settled`) | One of its files had fewer than k slots, and such an order was the only way to learn otherwise | The keeper [tries to read the file](a-turn-for-each-shelf.md#a-file-that-cannot-be-rebuilt), and orders nothing until it can | product |
| Half of all stores failed for an hour, with 14 honest hosts free (`progress`) | One keeper's open group had six colluding hosts among its ten. A client blamed nobody when over half failed, so the keeper tested none and offered the same group again | A client blames up to n−k | product |
| Two running hosts were declared gone while all four keepers were cut off from most hosts (`not-robbed`) | One keeper missed under a quarter of its own seats, so it took the word of the other keepers. And once other nodes had confirmed a host's silence, the keepers that time that silence never heard that other nodes had later reached it | Hosts are also asked when a quarter of all seats are silent, and the latest report stands | product |
| `status` stopped warning of four files that a rollback had left with one slot each (`counted`) | It knew that they might have been acknowledged only from their shelf's label. A handover copied them to a shelf with a new one | The record of an unlisted slot passes that on to the next shelf that keeps it | product |
| `status` showed a move for good (`settled`) | A host went on claiming an in-place repair that had ended, and its order still stood | `status` adds up the moves that keepers are following | product |
| A host crashed in a rebuild | A slot had failed its root, and by its second try some of its blocks could be read from the host's own shelf. The helpers' shares were then checked against a stripe of which nothing had been fetched | Fewer than k blocks contradict nobody | product |
| A copy was never repaired (`repaired`) | The file had been stored again while its first copy was away. That came back whole, the second lost its hosts, and the second was retired | The checker follows whichever copy could be read. It had taken the older for the retired one | checker |
| Four honest hosts lost their seats five seconds after the catalog went back (`not-robbed`) | An earlier wait was still going on. A keeper without etcd took the new generation for one more alternation between two catalogs that are both running, and so skipped its recovery scan | That exception ends with the keeper's session | product |
| `not_found` for a file that a lying keeper had acknowledged (`remembered`) | It was never committed, and eight minutes later all ten of its hosts were rolled back, before any inventory | Nothing was left to remember it by | checker |
| `status` did not count a dead copy after a rollback, as above, but the sound copy was the older (`counted`) | The checker looked only for a later one | Either will do, if it has k slots | checker |
| A host was declared gone under four minutes after it stopped (`not-robbed`) | All keepers had been cut off from it before that, while other hosts reached it. Its grace ran from when the keepers first missed it | The grace runs from when any node last reached it. Two graces of silence are still the most, so nodes that lie about that can cost one grace | product |
| `status` did not count the lost slots of a file that a crowd had stored (`counted`) | A keeper that was cut off from hosts spoiled ten tries, which the client's challenge had made them keep. The checker took the newest of those for the store | Of tries that are alike, it takes the one that was repaired soonest. The ten copies are still kept | checker |
| No keeper answered for 20 minutes, with none at fault (`readable`) | The fault that takes many hosts away found no host idle and cut off an empty list, which the network takes for every machine | Cutting off an empty list does nothing, as with a kill or a pause | drill |
| A crowd's file was sent again by two clients at once (`one-copy`) | A host passed the keeper's proof and failed the clients'. The sender left its keeper after one such failure and the others after two, so they ended at different keepers | All clients leave a keeper after two failures | product |
| A fetch failed a third of a second after its file's hosts came back, long after the catalog was lost (`readable`) | The group was recovered from its first shelf. A reader asked again only during the recovery scan, which had stopped waiting for those hosts | It asks again for as long as hosts are awaited | product |
| Two seats went from host to host for an hour, leaving shelves behind (`settled`) | Their holes were of a file whose parity was written off, and which had fewer than k right slots left. Only holes were counted, so it did not seem lost | Slots that are written off count too | product |
| `not_found` for a file on all its hosts, 53 minutes after a lying keeper had acknowledged it (`remembered`) | It lay uncommitted in an honest keeper's group, which other stores kept open, and inventories skipped open shelves | They no longer do, and the owner closes a group in which k shelves keep such a file. To list it at once would break the stores under way. To close on every failed store would multiply the groups | product |
| A slow host was declared gone two minutes after all four keepers had been cut off from most hosts (`not-robbed`) | One keeper missed only one of its own few hosts, so its clock ran, and it timed the silence of another keeper's host | A keeper also suspects itself when a third of all seats are on hosts that only other hosts reach. Counting those that a keeper reaches would let one failed keeper of two stop the other | product |
| A fifth of the stores failed, with nine honest hosts for eight seats (`progress`) | Five hosts refused to make shelves. The keeper gave up after three rounds of replacing them, and every try began with the same draw | The bound is on the hosts that are passed over, 3n as before, and not on the rounds | product |
| `status` stopped counting a trickling host's shelves for six minutes, when its keeper died after a long time with a full catalog (`counted`, `warned`) | The complaints that the catalog had refused were in that keeper's memory alone | They are part of the host's status, which every keeper has, and `status` warns of them. If all keepers restart at once they are still lost, until the first probes find the host again | product |
| Dead hosts kept their seats for 43 minutes, with three sound keepers running (`repaired`) | Those three had given up their work while cut off, and did not take it back, since a fifth of the hosts failed their test of the links. All the work was with the fourth, which kept restarting | If no keeper is both fit and steady, all work. The test draws its hosts by seats, as keys are free. The drill's proxy had been dropping the test's large reply, and now passes it on | product, drill |

## Seeds that have not been put right
A seed replays only at its own commit. At 5854a59, seeds 1 to 500 passed, and so did 257 fresh ones.

| seed and commit | broke | what is known |
|---|---|---|
| 65 at 63ab0fe (A); 811148 at f0dc50e | `not-robbed` | A keeper that has been cut off declares its own slow host gone. Probers wait two beats, so they miss a slow host too. Process seed 9305 looks the same. Since mended: [B80](bugs/b80-slow-host-gone-when-its-keeper-is-cut-off.md) |
| 150144 at 0b6715d; probably 64 and 109 at 63ab0fe (A) | `counted`, `warned`, `repaired` | The only keeper restarts, and forgets what a full catalog had refused. In 109 a repair was 38 s late |
| 71 at 63ab0fe (A) | `counted`, `warned` | A trickling host repaired in place the shelf that it had just lost, which hid the loss for 15 minutes |
| 82 at 63ab0fe (A) | the same | From the verdict alone: a shelf moved to a trickling host |
| 200367 at b117858 | `warned` | A gone host's loss is dated from its silence, and not from its last proof. The earlier date would bring a warning in nearly every storm |
| 810256 at eb68835 | `repaired` | The acknowledged copy was retired for an unacknowledged one with the same root, 8 of whose 10 hosts were colluding |
| 810167 at eb68835 | `space-back` | A vanished client's slot stays on one host. Not diagnosed |
| 214 and 341 at 0e24dc9 | `counted`; `settled` | A falsely acknowledged file fell below k slots before any inventory. A dead group is offered to one slow liar for ever. Both had chosen faults of recovery |
| 493 at 69ae182; 726 at f715a5b | `remembered`; `not-robbed` | Probably the checker's own errors. Both had chosen faults of recovery |

(A) is `--faults catalog-full,liar-trickle,keeper-kill,keeper-one-way,keeper-blind,host-slow,host-kill`.

## A second reading of two changes to the judge
`progress` asks for fewer stores if too many were made while the repair clock stood still. `repaired` dates a loss anew if a lost catalog seats a mostly-down host whose successor is unfit.
A model that wrote neither read both. The old rules were wrong: one asked for stores that P1 forbids, and the other for knowledge that went with the catalog. Both exceptions rest on the planted faults, so the product cannot earn them by refusing.
The first is a little wider than its reason, since it takes in the grace after such a fault, as the rule for the last deadline does. Of seven faults planted in the two, three passed the judge's own tests. Each of those now has a case.

## The long tail
The aim was that under 0.2% of fresh seeds fail. We expected a few causes to explain most failures, and meant to mend the commonest first. That guess was wrong: of the failures below, no two had the same cause.
So a fix lowers the rate by too little to measure, and the rate falls only with the number of seeds that have been run and traced.

| commit | fresh seeds | failed |
|---|---|---|
| 94cfec7 | 812, from 20001 | 6 |
| just before d620e9f | 316, from 22001 | 2 |
| d620e9f | 436, from 24001 | 4 |
| just before b11e632, with the fixes up to B1166 | 441, from 28001 | 2 |
| 9345cde to 26a4159 | 512, from 40001, most of them chosen for having at most 18 hosts | 3 |

| seed | broke | cause | what was wrong |
|---|---|---|---|
| 1293 | `not-robbed` | [B744](bugs/b744-a-brief-silence-after-a-lost-catalog.md): a recovered group was sealed empty just before its files were listed | product |
| 20026 | `warned` | [B1161](bugs/b1161-a-restart-gave-a-loss-a-later-date.md): a restart gave a loss a later date | product |
| 20351 | `repaired` | [B1162](bugs/b1162-two-failing-seats-stopped-their-groups-repair.md): two failing seats held a group's last sources | product |
| 22244 | `not-robbed` | [B1163](bugs/b1163-dead-hosts-hid-that-a-keeper-was-cut-off.md): dead hosts hid that the keeper was cut off | product |
| 24314 | `progress` | [B1164](bugs/b1164-one-refuser-stopped-stores-in-a-small-closed-network.md): the same refuser was drawn at every try | product |
| 24019 | `space-back` | [B1165](bugs/b1165-a-stuck-stray-kept-unproved-uploads.md): a stuck stray kept unproved uploads | product |
| 20664 | `one-copy` | [B1053](bugs/b1053-restarted-hosts-keep-a-try-that-was-given-up.md): two clients of a crowd were each acknowledged on a copy of their own, while a host was unplugged | product |
| 277 | `readable` | [B1166](bugs/b1166-short-turns-kept-a-reader-from-slow-hosts.md): a reader's turns at two copies were too short for slow hosts | product |
| 20199 | `repaired` | [B278](bugs/b278-the-only-free-host-is-slow.md): the only honest free host was very slow, and the keepers kept restarting | product, not mended |
| 20694 | `warned` | [B1312](bugs/b1312-a-slot-that-is-erased-before-its-host-vanishes.md): a host erased a slot unseen, and vanished before its next challenge, as in seed 200367 above | product, a limit |
| 28345 | `repaired` | [B1311](bugs/b1311-restarts-and-a-scan-add-up.md): the only keeper kept restarting, and a silence and a recovery scan added up to 32 minutes | product, a limit |
| 40223 | `progress` | [B1313](bugs/b1313-a-second-loss-goes-by-the-first-waits-tally.md): after a second lost catalog, stores waited for the admin | product, a limit |
| 28269 | `not-robbed` | [B1310](bugs/b1310-a-move-onto-the-seats-own-shelf-lost-its-assignment.md): a needless order replaced a shelf's assignment | product |
| 40422 | `repaired` | [B1314](bugs/b1314-a-moving-seat-counted-twice.md): a seat that was moving counted twice, so no other of its group could move | product |
| 1208 | `no-keeper` | The liars' proxy did not pass on the calls of a sweep, so every liar also hid from readers | drill |
| 1060 | `repaired` | A slot was whole on a successor for 20 minutes. When most hosts then went, it was rebuilt on its first host, and the judge dated that loss from the first | checker |
| 314 | `not-robbed` | A stand-in gave way to a host that had begun its shelf sooner, and the judge took that for an old report | checker |
| 20411 | `names` | A resume is a store, and fewer than n hosts were fit | checker |
| 22049 | `progress` | A closed network had n fit hosts, but too few of them were invited | checker |
| 24120 | `readable` | The catalog was lost, and then full from before the hosts came back. The client that may not ask hosts could not find the files | checker |
| 24152 | `names` | Every keeper and every host went back to before a name's first write, and it was `not_found`. Files already had that excuse, which is [B55](bugs/b55-the-admins-word.md) | checker |
| 40667 | `remembered` | Every machine went back to a backup, which is B55 again. The judge expected a later mark from hosts that had died before that, or joined after it | checker |

Each change to the checker rests on the planted faults alone, so the product cannot earn its excuse. Each has cases on both sides of its edge in `verdict_test.go`.

## The release's seeds
At 2e387c5 seeds 1 to 540 passed, and 22 of the fresh seeds 50001 to 53000 failed. That is 0.73%, so the aim of 0.2% was missed, and the fixes above have not lowered the rate that we measure.
In none did the product lose a file, give a wrong byte or acknowledge a store wrongly. One has a `not_found` that B55 allows. Two models traced them, and no product code was changed for them.

| seed | broke | cause | what was wrong |
|---|---|---|---|
| 50269, 50678, 51441, 51539, 51637, 51927, 52554, 52595 | various | Seven causes, which [B1315](bugs/b1315-rare-mixes-of-faults.md) lists | product, not mended |
| 52248 | `settled`, `progress` | [B730](bugs/b730-hosts-that-answer-only-probers.md), after a large outage. This is the worst of them, since repairs and stores never began again | product, open |
| 52048 | `not-robbed` | [B731](bugs/b731-a-league-after-a-lost-catalog.md), with the file of a client that had vanished | product, open |
| 50786 | `warned` | [B753](bugs/b753-a-mostly-down-host-gives-a-loss-a-new-date.md) | product, open |
| 52229 | `repaired` | [B278](bugs/b278-the-only-free-host-is-slow.md) | product, open |
| 50106 | `progress` | [B1313](bugs/b1313-a-second-loss-goes-by-the-first-waits-tally.md) | product, a limit |
| 50834 | `repaired` | [B1311](bugs/b1311-restarts-and-a-scan-add-up.md) | product, a limit |
| 51237 | `not-robbed` | [B48](bugs/b48-stolen-key.md): a stolen key moved a seat between honest hosts | product, a limit |
| 52159 | `not-robbed` | The cost that [B1163](bugs/b1163-dead-hosts-hid-that-a-keeper-was-cut-off.md) states. From the trace alone | product, a limit |
| 52620 | `progress` | It had 19 stores of the 20 needed. Forgers spoiled the rest ([B42](bugs/b42-spoiled-stores.md)), and the repair clock stood still for 85 minutes of 120. From the record alone | product, a limit |
| 51688 | `remembered` | [B55](bugs/b55-the-admins-word.md): every machine went back to a backup, but for a host that had been banned before it, and so had no later mark | checker, not changed |
| 52642 | `warned` | The drill erased all of a file's slots, as none of its hosts was idle. Stored again, its dead copy was retired, and was just then being rebuilt. Traced again at 779d6422: `status` warned until that store, counted the copy as retired 21 s after it, and warned again in the next report | checker, not changed |
| 50588 | `readable` | A lost catalog filled 14 s after the hosts came back. Only the client that may not ask hosts failed | checker |
| 50693 | `repaired` | As seed 1060, but the first host had kept its slot | checker |
| 50803 | `trash` | A liar that a store had replaced before its acknowledgement freed that upload | checker |

The judge now passes the last three. Each of those changes widens an excuse a little, and a second model read them. The 22 include those three seeds.

## Seeds 170001 to 173000
The first half ran at 9766875c, and the second at a09b12a3, with judges that are narrower than the release's. 36 failed. Fifteen were false alarms, and pass since [B2250](bugs/b2250-the-judge-wanted-keepers-to-stop-trying-liars.md).
The other 21 are 0.7%, where the aim was three seeds. Repair stopped in none. Seed 172630 also ran out of real time on a starved machine, and passed by itself.

| seed | broke | cause | what was wrong |
|---|---|---|---|
| 171900 | `names` | [B2255](bugs/b2255-a-resume-pointed-at-bytes-that-were-then-freed.md): a key of a resumed name became unreadable | product, fixed |
| 172541 | `names` | [B2256](bugs/b2256-one-stalling-host-hid-a-name.md): reads of a name timed out for good | product, fixed |
| 170844, 170969, 172455 | `not-robbed` | [B1425](bugs/b1425-a-stolen-key-moves-a-seat.md): a stolen key ended a rebuild, which then took the seat. The third is from its verdict alone | product, open |
| 172270 | `one-copy` | A crowd stored a file seconds after most hosts had come back, and it went into two groups. Like [B1920](bugs/b1920-a-fault-at-the-commit-leaves-a-second-copy.md), but the step that missed the first copy was not found | product, open |
| 171967 | `readable` | The lone keeper went back, and its disk failed 83 s after the file's hosts returned, before they had their seats. Only the client that may not ask hosts failed. Like [B25](bugs/b25-read-failed-with-k-good-hosts.md) | product, open |
| 170469 | `settled` | After a lost catalog, a wrongly encoded file was never written off, and liars sat on its rebuilds. Most likely [B581](bugs/b581-a-failed-store-after-a-lost-catalog.md) | product, open |
| 170014, 170341, 171023, 171927, 172277, 172833, 172930 | `remembered` or `names` | [B55](bugs/b55-the-admins-word.md): all keepers went back with every host that ran. The other hosts were down, or lied | product, a limit |
| 170298, 172979 | `one-copy` | A crowd stored a file while a copy of the keepers ran beside them, as in [B21](bugs/b21-second-catalog.md) | product, a limit |
| 170141, 172611 | `repaired`, `not-robbed` | Such a copy had moved seats, and the catalog then went back or was lost. A seat went to an earlier holder that still had its slot. From the traces alone | product, not mended |
| 170067 | `progress` | Six hosts of ten, at 3 of 8, left while the catalog was full, so its witnesses could not be replaced. Then a copy of the keepers ran. Stores waited both times: [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md) | product, a limit |
| 171320 | `kept` | A liar that a store had replaced freed its upload, after the drill had erased the replacement's | checker, not changed |

Seven of these were run again at 817f5396, and traced further. A copy of the keepers had been blamed for the late repairs of 170141 and 172611, and that was wrong.

| seed | broke | cause |
|---|---|---|
| 171967 | `no-quorum` | [B2460](bugs/b2460-a-lost-catalog-with-no-quorum.md), and not B25. It now passes |
| 170141, 172611 | `repaired` | [B2461](bugs/b2461-the-judge-takes-two-losses-for-one.md): the judge took two losses for one |
| 172611 | `not-robbed` | [B2462](bugs/b2462-a-trashed-shelf-outranks-its-successor.md): a shelf came back from the trash, and outranked its successor |
| 171320 | `kept`, `trash` | [B2463](bugs/b2463-the-judge-blamed-a-replaced-liars-upload.md), in the judge |
| 172455 | `not-robbed` | B1425, by its verdict: the seat went to a shelf that a thief had ordered |
| 170469, 172270 | nothing | No fix was meant for them, so the order of events has probably changed, and their causes remain |

## Seeds 8810001 to 8810300
They ran at b0340ba9, which has signed sides, the suspension of starvers and the split client. 296 passed. None lost a file or stopped repair. Each of the four that failed was also run at ba470c3f.

| seed | broke | at ba470c3f | cause |
|---|---|---|---|
| 8810035 | `remembered` | fails too | [B55](bugs/b55-the-admins-word.md), by its faults: the keepers went back to a backup together with the hosts that ran |
| 8810074 | `warned` | fails too | The judge. After 43 minutes in which the catalog took no write, `status` warned that 13 shelves "already lacked slots when the keepers started" ([B175](bugs/b175-a-wrong-clock-hides-an-old-loss.md)). The judge goes by the report's figures, and does not know that warning. It was not changed |
| 8810138 | `not-robbed` | passes | A host that was mostly down stalled on a challenge, and that shelf was marked lost. Its seat moved 50 minutes later, when the host had long been sound. Like [B1670](bugs/b1670-a-mostly-down-host-loses-its-seats.md), from the trace alone |
| 8810287 | `not-robbed` | passes | A seat moved while a stolen key was ordering rebuilds of it. Like [B1425](bugs/b1425-a-stolen-key-moves-a-seat.md), from the verdict alone |

## Seeds 9100001 to 9100400
They ran at 9bc13c75, and five failed, which is 1.25%. None lost a file, answered wrongly or stopped repair. No two had one cause. The last row is from nine more seeds, at ffab84f5.

| seed | broke | cause | what was wrong |
|---|---|---|---|
| 9100384 | `kept`, `trash` | [B3860](bugs/b3860-a-thiefs-order-was-not-recorded.md): a thief's order to end a temporary shelf was not recorded | drill, fixed |
| 9100120 | `not-robbed` | [B2462](bugs/b2462-a-trashed-shelf-outranks-its-successor.md), from the trace alone | product, open |
| 9100308 | `progress` | Five hosts of 18 died while the keepers had no quorum, and two more within the next grace. It seems that too few witnesses were then left to renew their list. Churn took more, and stores waited for `end-wait`: [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md), from the trace alone | product, a limit |
| 9100173 | `repaired`, `liars-caught` | [B3972](bugs/b3972-a-lost-catalog-forgets-a-hosts-downtime.md). Under restarts, a mostly-down host was gone only after 21 minutes. A minute later the catalog was lost, and its downtime with it, so that took 16 more. A forger then held the move up, and the slot was 72 s late | product, not mended |
| 9100350 | `repaired` | Eight hosts of 14 were mostly down, and three were slow. A seat went from one mostly-down host to a second and a third, though the slot lay on a slow host for most of that time. [B3973](bugs/b3973-a-seat-goes-from-one-mostly-down-host-to-another.md), from the trace alone | product, not mended |
| 9200008 | `not-robbed` | [B1425](bugs/b1425-a-stolen-key-moves-a-seat.md), but no keeper logged a loss at that restart. The thief's mark was probably of an earlier generation, so that its host showed a later, true one | product, open |

The first attempt at B1425 would probably have kept that last seat. It was not taken up again, since it changes the rule of recovery for only a part of one cause.
The judge could also be made to pass the seeds of B55, which are the commonest failure. That excuse was [taken back](taking-back-excuses.md) before, and such a `not_found` is wrong though it cannot be helped, so they still fail.

## The check of release 0.2
Seeds 9300001 to 9303000 were drawn at 5007672d, and 2,999 ran: 2,965 passed, and 34 failed. That is 1.13%, so the bar of 0.3% was missed. Seed 9302583 was still running when the time was up, and has no verdict.
A model that wrote none of the product traced the failures, and changed no judge. None lost a file or gave a wrong answer, outside the limit of B55.
One bug made keepers panic, and was mended afterwards. In seed 9300174 the repair of one slot stopped, and waited for the admin.

| seed | broke | cause | what was wrong |
|---|---|---|---|
| 9300055, 9300349, 9300847 | a panic | [B3970](bugs/b3970-an-ended-group-got-files-and-no-seats.md): a keeper with a failing index gave an ended group files and no seats. The first two were run again with the fix, and passed | product, fixed |
| 9300174 | `repaired`, `liars-caught` | [B3976](bugs/b3976-a-forger-keeps-its-hole-in-a-falsely-acknowledged-file.md): a forger whose ban waited kept its hole in a file that a stolen key had acknowledged | product, new |
| 9300409 | `repaired` | [B3977](bugs/b3977-invited-liars-are-asked-before-an-honest-guest.md): invited liars were asked again and again before the one honest guest | product, new |
| 9300733 | `repaired` | [B3972](bugs/b3972-a-lost-catalog-forgets-a-hosts-downtime.md): a backup forgot five hosts' downtime, and a copy of the keepers then kept scans going | product, new |
| 9302104 | `repaired`, `liars-caught` | [B3971](bugs/b3971-a-full-scan-leaves-too-little-of-the-deadline.md): a scan took its full 20 minutes, and the only honest free host was slow | product, new |
| 9300664 | `settled` | [B3978](bugs/b3978-liars-whose-bans-wait-keep-seats-moving.md): liars whose bans waited kept taking seats from stand-ins, and losing them | product, new |
| 9300034, 9301578, 9301770 | `not-robbed` | [B3974](bugs/b3974-a-host-that-turns-slow-while-keepers-are-cut-off.md): a host became slow while, or just before, the keepers were cut off. The cause is only likely | product, new |
| 9300567 | `warned` | [B3979](bugs/b3979-the-warning-of-a-late-loss-lapsed-at-the-verdict.md): one report lacked its warning. The cause was not found | product, new |
| 9300165 | `progress` | [B3975](bugs/b3975-a-refusers-seat-goes-to-the-host-that-the-client-avoids.md): a refuser's seat went to the host that the client avoided | product, new |
| 9300455, 9301308, 9301830, 9302272 | `not-robbed` | [B1425](bugs/b1425-a-stolen-key-moves-a-seat.md): in a scan that a thief's mark had begun, a "move recovered from its shelf" went to a host that had just taken its orders for that group | product, open |
| 9300008 | `not-robbed` | [B2462](bugs/b2462-a-trashed-shelf-outranks-its-successor.md): after a copy of the keepers and a lost catalog, a shelf came back from the trash and took its old seat | product, open |
| 9302993 | `not-robbed` | Most likely [B1621](bugs/b1621-a-host-that-no-keeper-reaches-is-replaced.md): the keepers were cut off from a host for 19 minutes, and it died for good as that ended. It was gone 200 s later | product, open |
| 9301811 | `not-robbed` | Most likely [B2844](bugs/b2844-a-blind-keeper-believes-lying-probers.md): all keepers were cut off from most hosts, and four that they still reached were liars. No keeper doubted itself, and ten sound hosts were gone after five minutes. About 60 seats moved, most of them to those liars | product, open |
| 9302415 | `not-robbed` | Most likely [B2844](bugs/b2844-a-blind-keeper-believes-lying-probers.md): the keepers were cut off from all hosts but one, which lied. After 14 minutes they stopped doubting themselves, and the other seven were gone | product, open |
| 9302882 | `progress` | [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md): seven of the first twelve hosts went while the catalog was full, so the witnesses could not be replaced. Stores began again at `end-wait` | product, a limit |
| 9302542 | `progress` | Most likely [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md): stores waited for the witnesses from minute 40 on. But the hosts had gone over half an hour, and not at once. Under restarts each verdict took ten minutes, so five were silent together. That this kept them from being replaced was not shown | product, a limit |
| 9302770 | `progress` | [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md), from the verdict alone: 13 of the first 18 hosts went while the keepers were split, and stores waited for the admin | product, a limit |
| 9301967, 9302191, 9302908, 9302952 | `remembered` | [B55](bugs/b55-the-admins-word.md): all keepers went back to a backup with every host that ran. In the last two, one host was down then, and ended the denials as it returned | product, a limit |
| 9301378, 9302434, 9302962 | `space-back` | [B3980](bugs/b3980-the-judge-dates-a-restart-by-its-end.md): a host that was down for over an hour kept a vanished client's slot, as it must | checker, not changed |
| 9301103 | `kept` | [B3981](bugs/b3981-the-judge-takes-a-silent-stray-for-the-holder.md): the judge took a silent host with a stray for the holder | checker, not changed |
| 9301633 | `kept` | [B3982](bugs/b3982-a-thiefs-order-that-half-failed-is-not-recorded.md): a thief's order ended a temporary shelf, and returned an error | drill, not changed |
| 9302026 | `not-blocked` | [B3983](bugs/b3983-one-lucky-store-is-the-judges-witness.md): a side was short of hosts, and nearly all stores were refused | checker, not changed |

Seed 9101122 broke `repaired` at 10d1855b, a little earlier, and is [B3971](bugs/b3971-a-full-scan-leaves-too-little-of-the-deadline.md) too.

## How to trace a seed
`verdict.txt` has the faults, each violation with the story of its slot, and the nodes' names. `trace.log` counts seconds from the start of the run, which is a little before the verdict's zero, and has the first eight digits of a node's ID.
Begin with `grep GROUP trace.log | grep index=SLOT`. A line that is added to the log changes no run, so if that is not enough, log each planned move in `dispatch` (`keeper/repair`) and run the plan again at the same commit.

| broke | look for | if so, it is most likely |
|---|---|---|
| `remembered`, or `names` with `not_found` | A `rollback` that forgets, whose nodes are all the keepers and every host that ran, with the other hosts down, banned or lying since before the copy. No "gone back in time" follows it | [B55](bugs/b55-the-admins-word.md), a limit. If a host that ran was left out, or that line is there, it is a new wrong answer |
| `not-robbed` | "move recovered from its shelf" just after a restart, to a host with `[thief-orders]` in the slot's story | [B1425](bugs/b1425-a-stolen-key-moves-a-seat.md) |
| | The same line, after `keeper-copy` and a lost catalog, to a host that had moved that shelf to its trash | [B2462](bugs/b2462-a-trashed-shelf-outranks-its-successor.md) |
| | "shelf moved" | Find the need's cause: "shelf lost" or "changed standing" before it. With neither it was a hole, so read the "shelf not healed" lines |
| `repaired`, `liars-caught` | "changed standing" of the lost host, and "gone back in time" | Verdicts that were late or forgotten, if those lines take up the deadline. Otherwise read who failed, in "shelf not healed" |
| `readable`, `kept`, `trash`, `true-bytes`, `placed` | The story of each of the file's slots. Orders that the drill expects to be refused are not in the trace, but among the `Probes` of `record.jsonl` | A loss or a wrong answer, until the planted faults are shown to explain it |
| `settled`, `progress` | The warnings of the last `status` in `record.jsonl`, and the last lines of the trace | Repair or stores have stopped, if one line repeats to the end. A refusal that names the witnesses is B1582, if over a third of them went before they could be replaced |
| `one-copy` | `keeper-copy`, or a fault of one of its hosts, during the crowd | [B21](bugs/b21-second-catalog.md) or [B1920](bugs/b1920-a-fault-at-the-commit-leaves-a-second-copy.md) |
