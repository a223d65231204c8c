# Seven reviews that attacked the hosts' protections

- **Problem.** Hosts keep what they have proved, hand shelves over themselves, and obey only the signed set. Only the authors had tested
  those rules.
- **Options.** Seven models in turn attacked the latest code. We could fix each finding as a special case, or look for a simpler rule.
- **Choice.** After the fourth review, the special cases gave way to [a simpler rule](#after-the-fourth-reading): tagged headers, and one
  function that makes every proof.
- **Figure.** The first review found eight faults, and each of the next three destroyed a proved slot. [The fifth](#a-fifth-reading) found
  the tags sound, and three gaps in what is synced. [The sixth](#a-sixth-reading) destroyed no byte, and found seven ways to hide a file or
  to stop its repair. [The seventh](#a-seventh-reading) destroyed none either, and found six more, each with a keeper's key.

In the first review no order freed a slot that a host had proved. But three of its eight faults defeated the remedy for a stolen key, which
is to remove the key and run `untrash` within the day. Each fault was first shown by a failing test, and is fixed. A
[second model](#a-second-reading) closed three more, got round two of the fixes and the bound on generations, and found a way to free a
proved slot that takes a bad sector in the log. Those are fixed too. What remains is listed at the end, and in the threat model.

Below, *the attacker* has a stolen keeper's key. *The log* is a shelf's [record of the places](a-host-keeps-what-it-has-proved.md), or byte
ranges, that it has accepted. *The wait* is the time after a lost catalog in which
[keepers hear from the hosts](waiting-for-hosts-by-seats.md) before they may answer `not_found`.

Host keys are free, so a stolen keeper's key can always send shelves to the trash. Most of the effort therefore went into the trash and the
way back.

## Attacks that worked
| attack | what happened | the fix |
|---|---|---|
| a keeper hides a copy of a slot inside an unfinished upload, for a client that it tells "already stored" | the host passed the client's challenge, on bytes that the next seal frees. Only a keeper's challenge looked at the log | both go through `SlotToProve` |
| an attacker takes a host over its limit on space, and waits for a restart | any excess at the start counted as the volunteer lowering the limit, and emptied the trash on its first day. Later copies of a log's page are written without a reservation, so rebuild orders are enough to exceed the limit | the host remembers its last limit. Only a lower limit takes space from the trash, and only the excess, so refilling the host gains nothing |
| an attacker keeps drops waiting until after `untrash` | the signer was checked only on arrival, and a stalled successor holds up the queue for a move | it is checked after the wait, and again before the shelf goes |
| an attacker deletes a host from the catalog, and pings it | the host never joined again, so it heard of neither the removal nor `untrash`. The test covers only the pings | about once in a deadline, a host asks a keeper from its own settings for the set |
| an attacker signs a label and a short list with the highest mark | after its removal, no keeper could sign that shelf again, repair it, or put its list back | a label or seal from a removed key gives way to any other |
| a write through a shelf that was opened before a handover | it was accepted, and the successor was not asked for that slot. Nobody could have been shown a proof of it | it is `busy` |
| the only free host has a stray shelf that no successor can take | the repair waited for a purge, as the runbook says, and the purge for a whole group. They were still waiting for each other after two minutes, at a deadline of 20 s | the group's keeper offers that shelf for a purge |
| one `fsync` in 23 fails on 9 hosts, for 15 s | a shelf whose sync had failed took no write until it was dropped, and a drop now waits for a whole group. 16 slots were still lost two deadlines later | the shelf's next new label makes the host copy it to a new file. In the same test every slot is back within seconds |

For the last we also weighed dropping such a shelf at once, which is what the handover forbids, and writing its pages again in place, which
could tear the only copy. Asking for the set costs a swarm of 40,000 hosts 22 calls a second in all (arithmetic). Asking a keeper that the
host had been told of would be no use, since the attacker tells it.

## What did not
| attack | outcome |
|---|---|
| four callers race uploads, cut-off uploads, rebuilds, lists, labels and drops at overlapping offsets, while one disk call in 100 fails, not counting reads, with power cuts | 3,000 runs, 26,303 proved slots, none harmed. Taking out either of two guards failed the first run. `shelf/orders_test.go` keeps 25 runs |
| a removed key signs a list of one empty file for 768 shelves | none obeyed; 240 of 240 files read |
| a current key does the same | all obeyed, and no byte freed; 240 of 240 read. A deadline later `status` still counted 921 slots as unlisted, and warned of one file |
| a current key puts the highest marks and empty lists on 12 shelves, and is removed | with the fix above, all were signed again within a deadline, and all files read throughout |
| a current key gives its own hosts copies, under labels of a later generation | honest hosts still had all 12 shelves, and every file was read with the attacker's hosts off |
| a copy of the keepers runs for 45 s, in three ways | 79, 72 and 26 new files, and all 240 old ones, read; no slot lost, no warning |
| the keeper and k hosts go back to a snapshot | the file is read, and has all its slots again |
| ten slots forged inside uploads, and then a lost catalog | 10 of 10 files read, with 24 slots each |
| slot headers of an unknown version on 7 hosts of 9 | nothing freed; 10 of 10 read once the bytes are put right |
| five power cuts in mid-store; errors injected into five kinds of call | 290 of 290 and 174 of 174 files read, and all whole |

Existing tests cover relayed challenges, two hosts that succeed each other, a new shelf with the name of one in the trash, filling a host, a
replayed `untrash` and a clock that jumps. We read that code and found no way round.

## A second reading
A model that had written neither the guards nor those fixes went next. Each row was first shown by a failing test.

| attack | what happened | the fix |
|---|---|---|
| a keeper repeats a purge, or holds it back until a store has been acknowledged on its slots | they were freed for good, in four tests of four | the purge quotes a nonce of the host's. A challenge or rebuild of one of the slots invalidates the nonce, and so does its use, or a restart |
| a drop comes while reads fail | the successor was asked for 0 slots of 2 | a read error outside the logged places refuses the drop |
| **the newest copy of a log's page cannot be read** | an older copy brought back the place of an upload that had been given up. A seal, upload, rebuild, in-place repair or purge of that place then **destroyed a proved slot inside it**, and a drop did not ask for that slot | before a place is freed or repaired, the host looks inside it for another header, unless it has its own or this process found it blank |
| an attacker leads the catalog through several leaps of generations, each within the bound on how far one mark may advance them, and the catalog is then lost | honest labels were out of the new catalog's reach, so that catalog's own labels would be refused as older | the bound is 262,144 generations for each signed set, and not a distance from the last generation |
| an attacker signs 4,096 marks beyond the bound | the catalog forgot every true generation | such marks get half of its memory at most |
| a volunteer lowers the limit by 4 KiB, on a host that was over it | the whole excess came out of the trash: 4 shelves of 4 | no more than the difference: 1 of 4 |
| the copy after a failed sync, when the log is lost and the last slot ends in unallocated zeros | the copy was short, so **the slot lost its end** | the copy is given the old file's length |
| the same copy, of a damaged shelf, or when the folder's sync fails | the host forgot the damage, or that the copy was not durable yet, and reported none | it keeps both |
| a challenge outlasts the copy | the host took its old file for a lost shelf | `busy` |

A purge that expires would still be good for its lifetime, and would need a clock. One that is obeyed once can be held back. Only the host
knows whether anybody has relied on a slot, so the nonce is its own. An inventory, or a challenge of other slots, leaves it good, or no
purge of a busy shelf would get through.

Refusing every drop after any read error would keep each shelf with one dead sector on its host. Now a shelf still goes if only its head,
only its log or only its slots are unreadable. Looking inside every place before freeing it would let an operator make a host keep an
abandoned upload for ever by forging a slot in it, hence the exceptions.

What did not work: the racing orders again, with one call in 200 failing, reads too, and one sync in 12, and power cuts: 1,500 runs, no
proved slot harmed. With a copy that ignores read errors it fails at once. But it did not find the fault in the log, which came from
reading, as did the others. A disk that is full before the copy, or fills during it, costs neither the shelf nor the trash. We read the
other six fixes and found no way round; we ran only their existing tests.

## A third reading
Another model attacked the latest fixes, and the client's challenge. Each row was first shown by a failing test. All need a keeper's
key or a fault beside the attack.

| attack | what happened | the fix |
|---|---|---|
| an older copy of the log brings back a place, and a proved slot begins before it and reaches into it | an in-place repair or purge of that place **destroyed the slot**. Only headers inside the place were looked for | the host searches all that its log does not surely account for, once for each reading of the log |
| the same, with the slot inside the place and no upload cut short at its start | the place seemed a damaged slot, and a drop did not ask for the one inside | a drop makes that search too |
| a keeper says "already stored" of the first file of a stalled upload | the host confirmed a slot that it had not synced, and **a power cut lost it** | it syncs before it confirms a duplicate. We did not measure the cost |
| an upload begins while a challenge waits for a header, and has a slot forged at that offset | the slot was opened for a proof, and then freed with the upload | the log is consulted again after the read |
| after a lost catalog, a host shows a mark above the new generation: a removed key's, or a true one that comes late | shelves that were rebuilt during the wait counted as heard, so it ended with half of the seats unheard, and keepers said **`not_found`** | generations that the catalog has begun during the wait never count |

A purge raced a challenge and an inventory 3,000 times: 534 proofs and 2,466 purges, and no proved slot freed. Partial files and the
client's side of the challenge were only read. One way round the bound on generations is not fixed (ran, on the function alone): a mark that
an attacker signs for the next set's bound.

## A fourth reading
Yet another model attacked those fixes, and got round them in four ways. Each row was first shown by a failing test. Nobody else has yet
attacked the fixes below.

| attack | what happened | the fix |
|---|---|---|
| an upload holds the forged header of a larger slot, and a bad sector takes that upload and the next slot out of the log | the header was taken as proof that the place was that slot's. An in-place repair or purge of it **destroyed the next slot**, which had been proved | the search for other slots in a place is skipped only if the place holds a whole slot. A place that is not in the log is searched too |
| the same, and an older copy of the log has the forged slot's place | a drop did not ask the successor for the next slot | a header that follows bytes which the log does not account for counts only if its slot is whole |
| between a client's upload and its challenge, a keeper removes the shelf and begins it again, and an operator sends the same slot in an upload that stalls | only duplicates were synced, so the host confirmed the slot, and **a power cut lost it** | the host syncs unless the upload that wrote the slot has. The usual store still syncs once |
| during a wait, a host shows a mark of the wait's own generation at a later revision, as a stolen key or a snapshot can bring about | all of that generation counted as lost, so its rebuilt shelves counted as heard, and keepers said **`not_found`** | shelves count only if they were ordered after the last revision that the catalog knows of it |

The first fix has a price (by reading): a damaged slot with a forged one inside it can no longer be repaired in place or purged, once the log
has been read again.

## After the fourth reading
The host's fixes above are gone, and their tests remain. Headers now have a tag that only the host can make, and every proof comes from one
function: see [the second design](a-host-keeps-what-it-has-proved.md#the-second-design-tagged-headers). That closed these, each with a test.

| what remained | now |
|---|---|
| a whole forged slot covers a true one, and an old log has only the forged place | it has no tag, so the true slot's header cancels its place |
| a damaged slot, or the remains of an upload, with a forged slot inside cannot be repaired, purged or freed | all three now work |
| a restart forgets a failed sync | a file beside the shelf tells the next process, and the shelf proves nothing until it has been copied |
| the purge of a stray shelf has no nonce | the reply to a drop gives one, under the same rules as for other purges |
| `leave` waits without end | it fails after six hours with no progress, and says what it waits for |

The count of seats and the bound on generations have been [replaced](waiting-for-hosts-by-seats.md) too.

## A fifth reading
A model that had written none of it attacked the new rule. No order freed or overwrote a proved slot, and no handover left one out. But a
power cut could still take one. Each row was first shown by a failing test. Nobody else has yet attacked these fixes.

| attack | what happened | the fix |
|---|---|---|
| a keeper brings a shelf back from the trash with an old label, an `untrash` fails, or the host is killed while making a shelf | nobody synced the folder. The shelf took and proved slots, and **a power cut took it away**, to the trash or for good | a shelf's first sync also syncs its folder, however the file got there. A new shelf's uploads cost no more syncs than before |
| a keeper sends a shelf whose sync has failed to the trash, and brings it back | the failure was forgotten, so the host proved slots that the kernel may have dropped. This was known | it is remembered while the file is in the trash |
| an in-place repair fails after it has written a page | its replacement was removed, and a power cut **tore the page with the slot's header** | the replacement stays until the shelf has been synced |

A new harness gives one shelf 120 random orders: labels old and new, uploads, rebuilds, lists, drops, purges, `untrash` and scrubs. Calls
fail, and the host is killed or loses power inside an order. After each order it checks what a kill and a power cut would leave, half the
time with a copy of the log destroyed. It met the first row in 63 runs of 600, and the third in 1 of 15,000. After the fixes, 29,000 more
runs with 152,729 proofs met only two faults: a slot that a power cut had torn was proved, 7 times, and an in-place repair whose sync had
failed left a torn page, twice. [Both are fixed](a-host-keeps-what-it-has-proved.md#slots-that-a-power-cut-tore), and the harness is now
part of `shelf/orders_test.go`.

We found no way to learn a tag. The best try was a reader that stalls on an unproved slot while a keeper frees it and puts another inside
its span. But every byte is checked against the root before it is sent. Whether that check passes tells the reader nothing either (by
reading): it covers a multiple of 32 bytes, and no such boundary falls inside a tag. **A change of the layout must keep that so,** or the
tag could be guessed a byte at a time. `slot/header_test.go` checks it.

A folder that is put back from a copy has the same key, so its slots count as before; those that came later are simply lost, and the next
challenge says so (by reading). Under a new key the host proves none, and knows them by the log alone. With one copy of an open shelf's log
destroyed, a drop then asked for 2 slots of 3.

## A sixth reading
A model that had written none of it attacked the newest code: assignments, the formats that can grow, the tally, and offers of several files.
No attack freed or overwrote a slot, or had a store falsely acknowledged. But six got a wrong answer or stopped repair, and a seventh was
[fixed later](#after-the-sixth-reading). Each row was first shown by a failing test, in `internal/keeper` on fake time. Nobody else has yet attacked these fixes.

| attack | what happened | the fix |
|---|---|---|
| the attacker sends every host the highest mark, padded to 1 MiB with an unknown field | no keeper could read a host's answer to the ping that asks for its mark, and keepers send a host nothing else before that. After the key's removal **all 7 hosts were still silent**, so nothing was proved or repaired. An order to `untrash` follows a ping too (by reading) | a mark, label or seal has at most 1,536 bytes |
| the attacker pads a seal until it fills the shelf's head | no current keeper's label fitted beside it, so the shelf was never signed again | the same limit |
| a removed key signs a label with n = −1, and a host of its own shows it | **the keeper panicked** at that host's inventory. No catalog had been lost | keepers check a label as hosts do |
| after a lost catalog, that host is the first to show a true group, with a label of 1-of-2 | shelves at the other indexes were ignored. With k sound shelves in reach the file was **`not_found`**, or `lost` and unreadable if the host showed the true seal too | a list counts only under a label of its own code, and what a shelf keeps is recorded whatever the record's code |
| no key: k hosts hide their seals, keep junk at a file's offset, and are the first that a lost catalog hears | the junk was listed. The signed list came half a grace later and did not fit, so **the file was never repaired** | during the scan, a file that no keeper signed for needs n−k+1 shelves |
| no key: hosts fill the room for unlisted files | a host whose files were left out counted as heard, so the wait could end without them. The test shows the count, and the `not_found` is by reading | such a host is not heard until there is room |

The first two came from letting signed statements have unknown fields: until then their fields had bounded their length.

For the colluding hosts we also weighed letting a signed list displace junk. That would close the attack for a sealed group whenever its
honest hosts return. But holes, write-offs and partial files are all recorded by offset, and all rest on lists that only grow. The fix that
we took has a price: an open group with k to n−k shelves in reach is listed up to half a grace after the scan, and no longer during it (by
reading). With the fixes, 90 seeds of the simulator passed, and 60 more with only lost catalogs, rollbacks and copies of the keepers.

For the false code we weighed refusing any code that the signed set does not name. But a set from an old copy of the network's folder may omit
a true one, and its files would then be denied.

| attack that failed | how it was run | outcome |
|---|---|---|
| a key twice, in short and long form; a number as text; keys of other types; a negative key in long form, or inside an unknown field | 16 messages, on the decoder | duplicates, other types and unknown negative keys were refused, and text keys skipped |
| forms that are not canonical: a long-form key, null for a number, a hash of the wrong length | the same | they decode, and the hash is cut or padded. All nodes use one decoder and pass bodies on unchanged, so none disagrees. A second implementation might |
| a removed key leaves a list of a later version on all n shelves, and the catalog is lost | `TestListsOfALaterVersionHideNoFileFromALostCatalog` | the file was read, and every slot proved |
| two lost catalogs, with only the earlier holders there for the second | `TestOldAssignmentsLoseNoFileThroughTwoLossesOfTheCatalog` | both files were read, and no host blamed |
| a keeper answers an offer with an unknown outcome, and one too many | `TestAKeepersWordAloneAcknowledgesNothing` | not acknowledged |
| kills, power cuts and failed calls inside orders | 400 new seeds of `TestNoCrashInsideAnOrderHarmsAProvedSlot`, from 900,000 | 1,685 proofs, no slot harmed |
| a statement of another network or purpose; tags, the `clean` flag, the trash and purges; a delivery in which every slot is cut short | by reading, and the existing tests | we found no way |

## After the sixth reading
That review left four faults open. Each was first shown by a failing test. Nobody else has yet attacked these fixes.

| fault | what happened | the fix |
|---|---|---|
| a stolen key has a host make over 131,072 empty shelves | no keeper could read its inventory, even after the key's removal | pages of 4,096 shelves, by rising ID. The host is heard only after the last |
| after a lost catalog, a removed key's label of a narrower code is shown first | the true files were served, and **never repaired** | a group with no files takes the code of a current keeper's label |
| a label names an order within two of the largest | the record's version wrapped below the seat's fence, so **every rebuild of that seat was refused** | no label raises a version above 2^31 |
| a hash or an ID has the wrong length | it was cut or padded | its type refuses it. The eight bytes of a root in a read are still cut or padded, and are only compared |

**Pages.** A limit on a host's shelves would have had to count the trash too. A limit on pages would only have moved the flood's target, so
the limit is on time: a host has a day for all its pages, and each must name a later shelf. From earlier pages a keeper holds at most 32,768
shelves to act on, and the unlisted files and notes on strays, which had bounds already. A liar can now keep one of a keeper's 64 inventories
busy for that day. It could before too, by stalling on each shelf that it named (by reading).

**The code.** To replace the record outright would also undo a false list. But lists only grow, and every keeper's index rests on that. So the
group is sealed empty, which gives up its seats, and then takes the new code. The true shelves get their seats as their files are listed, as
in any group that was sealed empty. A removed key that also signs a list of its own code still keeps the true files out.

**The order.** To refuse labels above some order would only move the attack to just below it, after which honest labels would be refused.
So the limit is on what a label may do to the record, which leaves 2^31 writes. The price (by reading): a stray whose order is above both the
limit and the record's version is not fenced, so its host is not asked to hand it over until its signer is removed.

## A seventh reading
A new model went through each signed statement and each host's reply, for a value that the sender chooses and a reader keeps. No attack
freed a slot or had a store falsely acknowledged, and none worked without a keeper's key. Six did harm that outlasted the key's removal.
All ran on fake time, and all but the last are in `keeper/tests/keys/removed_keepers_test.go`. Nobody else has yet attacked these fixes.

| attack | what happened | the fix |
|---|---|---|
| one host is given a tally with the highest marks and count of seats, and no holders | the keeper waited by it, and signed it again. After the key's removal a host showed that copy to a lost catalog, and a file stored since was **`not_found`** while its hosts were off | no keeper signs a tally as complete at a moment yet to come |
| after a lost catalog, a removed key's host is the first to show a group, with the true list and 255 rows of 4 GiB | the record took that list, and the true file was not repaired | such a list is not recovered, and the shelves' own files are listed |
| a list names one file 255 times | the search for a whole copy took cubic time, and had not ended after 15 s. A list can have 4,096 rows | one copy is checked in each other group |
| an empty shelf of another code on each free host, or one with junk at the file's offset | a lost seat was not repaired in 20 deadlines and over 320 tries. One new host ended it | open |
| a current key seals one honest shelf with 255 more rows of 4 GiB | they were listed with no proof. No host had room for the shelf, and the swarm refused stores as full | open |
| a removed key's host shows 32 invented groups, each of one file of 4 GiB | the swarm refused a store of 1,000 bytes as full, even after the key was revoked. A true file was still repaired | open |

We had hoped that one rule would close the class: validate each statement as it is opened. That rule is now in `identity.Signed`, for labels
and tallies, but it stops none of the six. Every value in them is one that an honest keeper could sign. What they share is that the catalog
keeps a claim after the key that made it has gone. The last two need sizes to count only once k shelves have proved them. The strays need
a way to go to the trash while their seat has no holder, and today only a successor's proof allows that.

We first took the cubic search for a loop in the scheduler, since fake time stood still. It also hid the result of the second attack.

| attack that failed | how it was run | outcome |
|---|---|---|
| an empty shelf of the group's own code on each free host | on fake time | the rebuild relabelled it |
| an index out of range, in a refusal, an inventory or a report of damage; rates, room and counts in a ping | by reading | each is checked or clamped before use |
| a removed key's seal of overlapping rows; a padded signature | by reading | the catalog refuses the list, and the signature fails |
| a stray is sealed to free its slots; a host claims to be building, or shows an old assignment, to move a seat | by reading | a seal frees only unproved uploads. The claim delays only its own shelf, and the holder gets a higher assignment |
| k hosts report an uncommitted file on open shelves | by reading | the group closes early, and nothing is listed without proofs |

## The first reproductions, and their tests
These faults led to the hosts' protections. The sixth model ran each test, and all passed.

| fault | test | package |
|---|---|---|
| a snapshot of the keeper and k hosts | `TestASnapshotOfAKeeperAndKHostsLosesNoFile` | `keeper/tests/recovery` |
| a copy of the keepers | `TestACopyOfTheKeeperThatIsStartedElsewhereLosesNoFile` | `keeper/tests/recovery` |
| slot headers of an unknown version | `TestASlotOfAnUnknownVersionOutlivesAFailedRebuild` | `host` |
| a keeper's key signs short lists | `TestASealFreesWhatNobodyChallengedAndTheHostReportsTheRest`, `TestARemovedKeepersKeyCanOrderNothing` | `host` |
| a rebuild order, or an overlapping upload | `TestNoOrderOrUploadHarmsAProvedSlot`, and for the trash `TestTheTrashGivesWayOnlyAfterADayAndWhenThatHelps` | `host`, `shelf` |
| a slot forged inside an upload | `TestASlotForgedInsideAnUploadIsNoSlot` | `host` |
| an operator offers until its own hosts are drawn | `TestOfferingAgainGivesTheSameHosts`, `TestNoOtherOperatorCountsOnACopyWhoseHostsOneInsistedOn` | `keeper/tests/store` |
| a few hosts have region labels | `TestLabelsEarnHostsNoMoreThanTheirShare` | `placement` |
| many keys lie about a complaint | `TestTheWordOfManyKeysCostsAnHonestHostNothing` | `keeper/tests/proofs` |
| claims to be building, and votes that slots are miscoded | `TestAClaimToBeBuildingSteersNothingWithoutAnOrder`, `TestRebuildersCannotWriteOffAGoodSlot` | `keeper/tests/repair` |
| `put --remove` | `TestRemoveTakesOnlyWhatIsSafe`, `TestRemoveLeavesAFileThatIsOpenForWriting`, `TestScripts/files` | `bulk`, `e2e` |

## What remains
"Ran" means that we reproduced the fault. "By reading" means that we only found it in the code.

- **A tag outlives its slot** (ran). Copied from the host's disk into an upload, it made a forged slot that the host proved and the next
  seal freed. The tag already covers the shelf and the offset. Binding it to one life of the shelf would not stop that, since the slot is
  freed and forged within one life.
- **A file system without sparse files** (ran, on a stand-in). Shelves work, at 2 MiB more each. A ticket for an offset of 64 MiB took a
  host with a limit of 16 MiB to 68.
- **What an attacker writes to the catalog outlives its key** (by reading). Seats that it gives its own hosts are honoured, so the runbook now
  says to revoke those hosts.
- **A shelf whose sync has failed needs room for its copy** (ran), under the limit too. On a full host it takes no write until there is
  room. After a restart it proves nothing meanwhile.
- **A slot whose header cannot be read is known by the log alone** (by reading). If the log's newest copy has rotted too, with no read
  error, and an older one has another file at that very offset, then an in-place repair or purge of that file overwrites it.
- **A failed sync is still forgotten** (by reading) if the host is killed before it has made the file that says so, or cannot make it.
- **A shelf that can never be read again stays** until its volunteer deletes it. So does one that cannot read both a copy of its log and a
  slot's header.
- **A colluding group's junk keeps out the true files if the honest hosts miss the recovery scan** (ran). So does a removed key's false
  list (by reading). The files are served, `status` names them, and storing them again restores them. Until then nothing repairs them.
- **A stolen key's strays can hold up a repair, and its unproved sizes can stop a group's repair or all stores** (ran). See
  [the seventh reading](#a-seventh-reading).
