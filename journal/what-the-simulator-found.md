# What the simulator found

The simulator runs the real keepers, hosts and clients at the true deadline, under the faults and the judge of `drill promises`.
On its first day about one seed in eight failed. Each failure was traced to its cause before anything was changed, since the
product, the judge and the simulator can each be wrong. This page has a row for each cause.

A seed replays only on the commit where it was drawn, since a new kind of fault changes every draw.

| what happened | the cause | the mend | what was wrong |
|---|---|---|---|
| A host that gave readers ten bytes a second kept its shelves for over an hour (`repaired`, `liars-caught`) | A trial gives each read the grace, and at the true deadline that is enough to trickle a small file | A reply that has begun must keep a least rate. We also tried following each slow trial with the host's largest files. That mended three seeds of four, but not one whose host had only small files, so we dropped it | product |
| A slow host lost its seats after the catalog was lost (`not-robbed`) | It waits ten seconds for a join, and the keeper's call back ended when it hung up | The call back has the whole grace | product |
| A slow host was declared gone when its keeper restarted (`not-robbed`) | The keeper that times a silence across such a change gave each ping four beats | It also keeps one ping open for the whole grace | product |
| A fetch failed with k sound slots, one of them on a slow host (`readable`) | A reader gave its last source 20 s, whatever its caller's timeout | With a timeout, a search that gave up on a host is made once more, with a grace of patience. Refusals still fail at once | product |
| A fetch failed seconds after the only member of etcd lost its disk (`no-quorum`) | The keeper had learned of the group from its first host, and the reader took that list of sources as final | A look-up says that a survey is under way, and a reader with a timeout asks again | product |
| A file was unreadable for ten minutes, with k slots on running hosts (`readable`) | The k-th was on the shelf of a move that had been called off. Only a sealed shelf could become a source | Any shelf that keeps a slot becomes a source once its seat's holder is gone | product |
| The repair clock stopped when a keeper without etcd was down | The judge counted a quorum over all keepers | It counts etcd's members | judge |
| A keeper that was cut off from its hosts gave their seats away (`not-robbed`) | Their shelves had holes, and the two graces that a holder has to fill them ran on while it could not be told to | Time out of reach does not count | product |
| A file that a crowd stored was kept six times (`one-copy`) | One host stalled its first proof. Every five seconds another sender was let in, and the other hosts keep what they prove | A sender keeps its turn while its commit waits on a host | product |
| It was still kept twice (`one-copy`) | A try that one host spoils is proved on the others, which may not free it | The judge leaves out such a try. The space is not given back | judge |
| `status` did not warn of a dead copy (`warned`) | The file had been stored again, and the copy was counted as retired | That needs no warning | judge |
| A sound copy was no longer repaired, and its shelves stayed until a purge (`repaired`) | Damage to its neighbour made their shelves lost. It had a second copy, and so was retired as dead | A copy that k shelves prove is not retired | product |
| `status` stopped warning of an old hole (`warned`) | The hole took the date of a later trouble of its seat | A seat keeps the date of its holes | product |
| `status` did not count a dead copy after the catalog was lost (`counted`) | One slot was left of it, and its file had been stored again | Nothing need remember such a copy | judge |
| `status` counted no loss while every host was frozen and the catalog lost (`counted`) | It warned that it was waiting for hosts, but had no count of seats, and the record went by that count | The record goes by the warning too | drill |
| A lost seat stayed empty for over 30 minutes (`repaired`) | Two rebuilders in turn reported false progress, and each was given half the deadline | A move that is late gets [a second host beside it](hostile-actors-in-the-simulator.md#a-second-host-beside-a-late-rebuild) | product |
| Hosts refused every mend of a group, long after a stolen key was removed | That key had signed a mark of the highest generation. The next number wrapped to zero, so every new label was older than the ones on the shelves | A catalog does not go above a mark that is over 65,536 generations ahead | product |
| Seats moved after a stolen key's orders (`not-robbed`) | Hosts obey every keeper in the set | The judge excuses the seat of a shelf that got such an order, and nothing else | judge |
| `status` did not count a lost slot of a file that a lying keeper had acknowledged (`counted`) | That keeper had not committed it, and it joined its list at the next inventories | The judge dates such a loss a period late | judge |
| A group was never served or repaired again, and stores stopped (`readable`, `repaired`) | A power cut took the keeper's index while the group's hosts were away. It asked only good hosts for the packing list, and they needed that list to prove themselves good | Any host in reach is asked | product |
| A file with five slots in reach could not be read (`readable`) | Four were on shelves rebuilt just before the keepers were rolled back. Each was to be compared with its seat's shelf, whose host was gone, and so never became a source | A shelf whose claim is undecided is a source all the same | product |
| One file was kept fifteen times (`one-copy`, which now checks this) | With the catalog at its quota, keepers still gave tickets. Hosts proved and kept each try, and its commit failed | No ticket while the catalog is full | product |
| `not_found` for a file with one slot left, after nearly all machines were rolled back (`remembered`) | Nine tenths of the seats had been heard, and the slot was on a slow host | With fewer than k slots, the keepers have a deadline to hear of them | judge |
| A copy was not repaired once its hosts came back (`repaired`) | The file had been stored again meanwhile, and the copy retired | The new copy is judged instead | judge |
| Honest hosts lost seats to a copy of the keepers, and to a lost catalog that had just listed their file again (`not-robbed`) | Each filled seats that it had as vacant. No file came nearer to loss | Both are lawful moves | judge |
| A power cut took a slot from the trash (`trash`) | It had been rebuilt on a disk whose syncs failed, and was never seated | Such a slot may be lost | judge |
| One host's every inventory failed (`settled`) | Its leftover shelf was the last with a list that the keeper lacked, and only seats were asked for it | An inventory takes the list from the shelf at hand | product |
| A seat seemed to be taken from an honest host (`not-robbed`) | A rolled-back catalog had given it back to its first holder, which then fell silent | The judge follows such a return | judge |
| The keepers were never sure of their catalog again, with no warning (`settled`) | A group's only file was retired, so its shelves were dropped. A power cut then took the last copy of its list, from the index | The index is complete without such a list. A list that is lost with all its shelves for another reason still has this effect | product |
| `status` warned of a loss 47 minutes after the catalog was lost (`warned`) | A vacant seat was dated from the end of the survey, which a slow host put off for 20 minutes | It is dated from when the keeper first saw it. A keeper's restart still resets that | product |
| A host that stalled on proofs kept its hole in an acknowledged file for 53 minutes (`repaired`, `liars-caught`) | A new rule, not yet merged, moved no seat for a file that only some seats had proved. After a lost catalog that can be any file of an open group | The rule leaves out what is listed in a recovery | product |
| Slots stayed lost for good after a stolen key's orders, and honest seats moved (`settled`, `not-robbed`) | The key had signed a file that nobody has into a list, which any keeper can | The judge excuses each such file that a look-up shows. Nothing takes it out of the list again | judge |
| A seat was taken from an honest host after the catalog went back (`not-robbed`) | The old catalog had given it back to a liar, and it was the liar that lost it | The judge follows a seat back to its older holder | judge |
| A staller kept a lost slot for 36 minutes (`repaired`, `liars-caught`) | Its seat had holes, and it was given four mends before another host was drawn. It stalled the proof of each for a grace | Stalling that proof, while answering pings, counts three of the four | product |
| A seat was moved just after its hole had been filled (`not-robbed`) | That is allowed, but the hole was the one file of the group that the judge follows, and it looked only at the others | It dates the shelf by its first slot | judge |
| `status` did not count a rotted slot (`counted`) | Nobody had found the rot. `stat` had doubted the same index of the file's other copy | A doubt counts only if it names the slot's host | judge |
| The slots of a killed client stayed (`space-back`) | It had sent them all and had them proved, but one host had swallowed its slot, so the judge took that one for unsent | Each such host explains one unseen slot | judge |
| `status` did not count the shelves of a trickler, just after a 33-minute outage of 31 hosts in 38 (`counted`, `warned`) | A slow host's trials are void during a storm, and `status` says nothing of charges that wait. Its shelves moved six minutes after the outage | A charge has a date in the catalog. Any keeper's `status` counts those with no verdict after half a deadline, and warns, which the judge takes as it does overdue proofs. In the same run it named the trickler from 15 minutes to 38. The shelves move no sooner, and a storm still stops visits, so a host that nobody reads in one is not charged | product |
| One store left 246 copies of its file, and the seed took minutes | Too few hosts were honest for a group. The client tried again every two seconds, and hosts keep what they prove | It waits longer after each spoiled ticket. The copies are fewer, and still not given back | product |
| A seat went between two lying rebuilders for two hours (`settled`) | The planner prefers a host that has failed to one that is worse placed, or has a leftover shelf | After four failures those that have failed come last. That can still outlast the deadline | product |
| Again `status` did not count a rotted slot (`counted`) | `stat` was speaking of a miscoded forgery under the same content ID, on the same hosts | For such a file, only the scrub dates the rot | judge |
| After every keeper went back to an old disk, the wait for hosts never ended, with all hosts running (`settled`) | A list was recovered from the first shelves to answer, and the other seats got a hole for every file, though they kept them. With nothing to prove they were not heard, and their mends gave them new labels. One seed was 25 seats short, and had 25 such mends | Such a shelf is asked for a listed file that it says it keeps. One that is mended before it is asked still never counts | product |
