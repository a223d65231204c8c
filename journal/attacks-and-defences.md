# Attacks and defences

This is the threat model of release 0f04413, attack by attack. [Invitations](invited-seats.md) and [the rule on `not_found`](not-found-only-if-never-lost.md) have since replaced some of
its defences, and ended several of its bugs. [Guarantees](../docs/guarantees.md) has the present threat model and limits.

## Who is trusted, and for what
| who | holds | trusted for | never trusted for |
|---|---|---|---|
| admin | the network's key, which can stay offline | certifying keepers and operators; signing the set of keepers, the code and the deadline; revoking any key | |
| keeper | a certificate from that key | the catalog, placement, challenges and orders. It may crash, stall or lose its disk | a file's content; an acknowledgement; a host's deadline or a client's code |
| operator | a certificate, with a quota | storing up to that quota | that a file is what its ID says, or is rightly encoded |
| host | a key of its own making | nothing | |
| reader | nothing | nothing | |

Every connection between nodes is TLS 1.3, with both keys checked and the callee's pinned. No certificate, ticket or
order has a date on it, so no clock need be right. (A label does note when its host joined, and a keeper's wrong clock can mislead `status`: B175.) etcd's ports admit the signed set's keepers alone.

## What is defended
| attack | defence |
|---|---|
| a host deletes or damages slots | challenges of every slot, with secret fresh cells, and the shelf moves |
| a host stalls on the cells that it lacks | the same challenge stays open, through a change of keeper too; the shelf moves after the grace |
| a host is good to keepers, and lies to or starves readers | readers check everything and go elsewhere. On their complaint the host's keeper reads that stripe itself, under a new anonymous key. It also has another host read from each, three times in a deadline, for one random shelf, and repeats any read that went badly, so a host that nobody reads from cannot hide |
| a host sends a rebuilder wrong bytes | a rebuilt slot is checked against the root before it counts, and made again from proved blocks. Helpers sign for their shares, so one wrong share is enough, even if the host never lies again |
| a rebuilder frames a helper | a signed share is compared with the helper's own proved block, and an honest helper checks each block before it signs |
| a host boasts of space or link, to attract shelves | a boast earns at most double a typical host's share of new groups, and eight moves at a time. What is typical goes by proved shelves and by machines, never by keys |
| one machine runs many keys | a host's machine is where it is reached, and in public its /24 or IPv6 /32. All its keys share one host's weight |
| new keys on many subnets | hosts under a day old get at most (n−k)/2 seats of a new group, if enough older ones have room. Once older hosts hold files they never get over n−k: the store is refused instead. Hosts that were there for the first store count as older, and labels carry each host's age through a lost catalog |
| a keeper's key names hosts of its own to a client | a member other than that keeper must have the copy in its catalog, on those hosts |
| keys with no disk stall their inventories, joins or large messages | each has a bound for an address and in all, and a part is kept for operators, hosts with seats and the admin |
| a few hosts give a region label each, where most give none | a region's limit is at least twice its share of the machines, so a label earns no more than a fair draw would. No shelf is moved because of a label |
| a host claims to be building a shelf, to choose its groups | its keeper checks the signed label before any planner hears of the claim, and the order must still stand. A false claim is ignored, and no repair waits for it |
| a host takes a move and sits on it, or claims holes | the move goes to another host at once, and the first is backed off, four times as long for each failure in a row. The keeper reads a file that is said to be a hole; if it could have made the slot, the holder has one repair before it is replaced. A shelf that proves nothing gets no seat. The old shelf is not dropped while its successor lacks a slot that it keeps |
| a host invents shelves for a keeper that has lost its catalog | labels and seals are signed by keepers. A file joins a list only on a keeper's seal, or once k hosts have proved it at k indexes, and then only within the length of a full shelf. In the first grace of a recovery it takes n−k+1, so that liars who are heard first cannot keep out a true file |
| a catalog is restored from a snapshot, or a copy of the keepers is started beside them | what it seals without a file frees nothing, and the file is listed at the next inventories. A keeper that meets the other's mark begins a generation above it |
| new keys, old labels or groups of junk make a lost catalog seem complete | it waits for the hosts that the newest tally names, each for the seats that the tally gives it. Only a current keeper's signature counts, and nothing that a host shows adds to its share. A newer tally begins the wait again. Keys that it does not name neither end the wait nor prolong it beyond four graces |
| the catalog is lost again during a wait | the tallies of a wait pass on the list that it goes by, with a second list of the hosts that have held seats since. Both must be heard |
| a host invents unlisted files, to fill the catalog | it needs a keeper's label. Each host can have 64 recorded, and up to 8,192 from a shared 131,072. Lists grow even when that is full, and a host whose files found no room does not count as heard |
| a host keeps only the label and seal of a rebuild's order, and shows them to such a keeper | it has no assignment, so it takes no seat, and is at most a source. A host that does have one must prove every slot to displace a holder, or to call off a repair |
| false complaints, and false reports of a read, from any number of keys | they only have the keeper read for itself. Offences and lost shelves rest on that read, or on a share that the accused signed. A host has at most eight such checks in a grace, half of them kept for operators and hosts with seats |
| a fault that makes honest hosts look like liars | once hosts with 5% of the bytes have been banned in a day, further bans wait for the admin. `holdfast unban` lifts any |
| all keepers are cut off from most hosts | a silence of a quarter of a keeper's seats, or of all, must be confirmed by five hosts, drawn by seats. If they reach a third, its clock stops and `status` warns |
| keys that ignore their keeper, to stop its clock | only seats count towards that |
| keys that sit on a keeper's calls, or answer at length | a host can keep about a dozen pings open. All calls to hosts share a budget of 3,840, and 448 MiB of replies, of which keys with no seat can use 768 and 64 MiB. Whoever sits on most loses its calls first |
| a host joins again and again, to hold up the moves of its seats | a move depends on its standing alone, and it may change its record four times in a grace |
| a flood of joins | an address gets 1,024 calls back in a grace. Past 10,000 hosts with no seat for each keeper, only an address's first is taken, and past twice that none. Numbers are reused early once there are 100,000 |
| a join names a keeper's own network, to scan it | the keeper dials no address that is more private than the caller's, and gives one error whatever it finds |
| an operator offers a file until its own hosts are drawn, for others to share that copy | a large file's hosts follow from its entry and a secret of the keepers'. Shared groups get new hosts only as files are committed. A host is swapped if it fails the keeper's own test; if the operator insists otherwise, no other operator's store counts on that copy |
| k hosts add a file to their group's list, for others to share that copy or to take honest hosts' seats | a file that is listed without every seat's proof is *partial*. No store counts on it, and no host loses a seat for lacking it |
| an operator offers a file and never sends it | others with the same entry wait once for each operator, for as long as sending would take at 100 Mbit/s and 5 s more |
| an operator holds tickets for all that the swarm could still heal | they keep from the others no more than is left of its quota. Without a quota, they keep five eighths of it, or nearly all if a few files are that large ([B651](bugs/b651-unused-tickets-keep-other-operators-out.md)) |
| an operator takes places and gives them back, or stalls its uploads | gaps count for nothing. It may waste 256 groups a day at each keeper, and hold a quarter of its tickets and two thirds of a host's uploads |
| an operator stores empty files, or has slots proved and never commits | a quota counts padding, and whatever two or more hosts prove that they keep when the group is sealed |
| an operator stores a false file under another's ID | entries are told apart by root. It blocks no store, readers pass over it, and `verify` never passes it. `stat` reads the copies if there are several roots, or the catalog may lack one, or with `--read` |
| an operator buries a content ID under thousands of false files | a look-up names at most 128 locations of a file, from the oldest on, and says where the rest begin. A reader goes on until one serves |
| an operator sends wrong parity | it harms that file alone. No host is blamed. A rebuild makes the other files first, and spends under half a grace on those that fail their roots. Slots are written off only once a keeper has read k proved slots and encoded them again, and `status` counts them |
| operators flood a host with requests for proofs | those of `verify` are answered one at a time, from a short queue that keepers never join, and share the link as reads do. Those that end a store have a queue of their own, of which one operator gets a quarter. The full checks that `verify` and duplicates need are shared, 64 at most, and read 16 MiB a second in all while the disk has other work |
| a keeper signs a short packing list, or a ticket or rebuild order for a place that is taken | a host frees only uploads that nobody has challenged or listed, and writes only over zeros or over the same slot. It reports the slots that a list omits |
| an operator forges a slot inside an upload | a slot's header has a tag that only its host can make, and that it never sends. Without the tag a slot is not proved, served, counted or handed over, and hides no other |
| a host goes back to an earlier program | it frees and overwrites nothing that it cannot read, except to put the same slot there, checked against its root |
| a store or a handover is pressed on after a power cut has torn its slot | a host that finds a shelf in mid-write reads each of its slots in full before their first proof |
| a replayed ticket | it names one operator, and the root and place of each of its files. A stored slot is never overwritten, and a shelf that is sealed or being rebuilt takes none |
| a replayed drop | it names one label, which can never be given again, and only starts a handover |
| a keeper's key, bug or old disk drops a shelf that is needed | the host first challenges the successor itself. Its shelf is `busy` meanwhile, so the successor cannot borrow its cells, and two hosts cannot each succeed the other |
| one liar takes seat after seat, and deletes what it was handed | old shelves are handed over only while the catalog has their group whole, unless no other host is free. A host is the successor for only one shelf of a group at a time |
| a successor fails just after its proof | the trash is read and rebuilt from, and is kept while any keeper says that its group is short, or until two answer, where there are several. Only a shelf whose own seat and k others are sound then gives up its room |
| a keeper's key fills a host, to empty its trash | the trash gives up no room in its first day, nor while it is needed. Its age is the host's running time, so no clock shortens it. A host that starts over its limit empties the trash only if that limit is lower than its last, and by no more than the difference |
| a keeper's key brings trash back, to gather a group on one host | `untrash` is signed by the network's key and numbered, and a host obeys each number once |
| a purge is forged, held back or replayed | the host checks the network key's signature. It names one label, and each slot by its root. It must quote the host's nonce, which is void once any of them has been challenged, listed, rebuilt or purged, or the host has restarted |
| a drop comes while the disk cannot be read | the host refuses it, unless it can read its log, and that names all that it cannot read. The successor must then prove those slots too |
| a stolen key signs marks of very high generations, or writes one to the catalog | a generation's number begins with that of the signed set, and its count starts again with each set. A catalog goes above no mark of a removed key or of another set, and no keeper signs a number of a set that is yet to come |
| anyone but a keeper gives a host an order | the caller's role is checked, and so is the signature on the order |
| a removed keeper's key gives orders | hosts, keepers and etcd's ports refuse a keeper that the newest signed set omits, and whatever it signs for others to bring. Its session is ended, and clients stop calling it. Hosts save the set, so it outlives every keeper's disk |
| a stolen key uses a keeper's relay to reach that keeper's own network | the relay connects only to an address at which the host or keeper has shown it its key, and hangs up when the caller's key is removed |
| a stolen key leaves orders behind, for after its removal | a drop's signer is checked again just before the shelf goes. Its labels and seals give way to any current keeper's, however high their marks |
| a stolen key pads a mark, label or seal with unknown fields | each has a size limit, so a host can always show its mark, and has room for a new label |
| a stolen key's tally is signed again by honest keepers during a wait, and a host keeps that copy | no keeper signs a tally as complete at a moment yet to come, so those that follow the key's removal outrank it |
| a removed key invents groups, or gives a true one a false list | its lists count for nothing. Their files are listed as k shelves prove them |
| a removed key's label gives a group a false code | it counts only under a code that the signed set names, and a list only under a label of its own code. A group that has no files takes the code of any current keeper's label. The true shelves' files are recorded and served, whatever the group's record says |
| a stolen key lists files that nobody has | after its removal the admin strikes them out with `purge --absent`, and no older seal lists them again |
| a stolen key gives seats to its own hosts | after `untrash`, each seat that has an old shelf is drawn anew before that shelf is handed over again |
| a stolen key takes files out of the catalog | a removal has every host show its shelves, and no file is denied until fewer than k are unheard. Hosts that were already recorded as gone do not count |
| a stolen key leaves strays on every free host | a host that must takes another seat beside its stray. An empty shelf with a void label gives way to one of its own seat |
| the admin revokes a keeper's key too soon | the command refuses until every shelf with a seat has been signed again, and while a lost catalog has signs of hosts that are away. Files under a revoked label are still read, and never denied |
| a stolen key orders a flood of empty shelves | an inventory comes in pages of 4,096. A keeper holds one at a time, gives the host a day for all, and counts it as heard only after the last |
| a stolen key's label names the highest order there is | no label raises a record's version above 2^31, so repairs always have higher orders left |
| a stolen key deletes a host from the catalog and pings it, so that it never hears of the removal | about once in a deadline, a host asks for the set from a keeper that its own settings name |
| a keeper shortens a host's deadline, or tells a client to code 1 of 2 | both come from the signed set, and an older set never replaces a newer one |
| a keeper skips proofs, says "already stored" falsely, or names one host twice | the client challenges n different hosts itself, against its own roots, and a host proves only what it has synced. If they fail, it tries other hosts and another keeper |
| a host proves to keepers and not to a storing client | the store is not acknowledged on that host. After a second failure the client gets a copy of its own elsewhere, and is charged for both |
| an old copy of the network's folder signs a set | the commands refuse if a keeper knows of a set that the folder did not sign, or if none answers. Of two sets with one number, all nodes choose the one with fewer keepers |
| a stolen key | `holdfast operator revoke`; a keeper's is [removed first](../docs/runbook.md#a-key-is-stolen). Keepers and hosts refuse it from their next request, and hosts remember the lists for the keepers. A node keeps every list that adds a key, up to 1 MiB in all, so a host that replays old ones takes nothing back |
| malformed or huge input | every message has a size limit, indexes are checked as they are decoded, decoders and running nodes are fuzzed, and connections, uploads and tickets are bounded. A panic fails only its own piece of work, and is logged |

## What is not
What breaks one of [the promises](../docs/guarantees.md#the-promises) is a bug, though it is admitted here. Only the rest is a limit.

### Bugs
Each is open, and has a file under its number in [journal/bugs](bugs/README.md).
- B52: **A host that fetches cells on demand.** It can delete its slot and rebuild each challenged cell from k others inside the
  grace. Proofs show that a cell can be had, not where it is kept.
- B44, B54: **One owner behind many addresses.** Volunteering is free. Placement limits a group to one slot a subnet
  and a few newcomers, but a patient attacker with a third of the network's weight will hold n−k+1 slots of some groups.
  If it comes before a network's first store, it need not be patient. A banned host can come back under a new key.
- B25: **An operator that slows a fetch with false entries.** `get --list` is immune if the list has the roots. Any other reader tries up to eight, or all that are older than the true one
  until a keeper has read that, as after a lost catalog. Each entry also makes that ID's look-ups dearer for a keeper. Revoking the key stops more from
  coming, but nothing removes them.
- B48, B54: **A keeper that turns hostile.** It cannot make a reader accept wrong bytes. It can tell readers that a file was never stored, ban honest
  hosts, and write anything to the catalog. If it only pretends to commit a store, the n hosts keep the file, but it is in no list
  until k of them have had an inventory and the group is sealed, so its first loss can be repaired a period late. If all but k−1 slots are lost
  in that time, the rest look like a failed store, and `status` counts them only as unlisted.
- B48, B54: **A stolen keeper's key can send files to the trash, with no hosts of its own.** It names itself as the successor, and passes with cells that it copies or
  works out from other shelves. The files are still read from the trash, and rebuilt from it with no admin, and hosts keep it until that is done. But the key can go on
  doing so, and if it also seats its own hosts, then the trash goes after a day or a week. So [remove the key](../docs/runbook.md#a-key-is-stolen). An attack on a few groups raises no
  surge of drops, only their losses. The key can also keep any shelf `busy` for 7.5% of the time, and name slots for a purge.
- B48: **Seats that a stolen key gave to its own hosts** stay theirs if no old shelf is left when the admin runs `untrash`. Other nonsense that it wrote to the catalog
  stays until the admin erases the catalog, as the runbook says. Until its removal it can also use up the set's generations, so that hosts refuse the labels of later ones.
  If a wait is going on, the key may have chosen the hosts that it is for. A wait that went by its tally also passes on the count of seats that it chose. Tallies are then ordered by their marks alone, so one from a catalog that
  ended its wait too soon can outrank a truer one (from reading the code).
- B89: **Junk that a stolen key leaves on free hosts,** in the very place of one seat's slot, keeps those hosts from taking that seat, even after the key's
  removal. `status` warns of the old loss. The remedy is to add hosts. And huge files that k of its own hosts do prove can make a group too large to repair. They count as absent only once those hosts are revoked, and only if they lie beyond the end of any shelf (B630).
- B48, B89: **A removed key's labels, until it is revoked.** They count in a recovery, and nothing shows when they were signed. With one host that key can add empty groups to the catalog, take a vacant seat,
  and during a recovery scan take seats whose holders have no current keeper's assignment, or prolong it. With k hosts it can list files that they prove, in a group that has none yet.
- B250: **A revoked key's labels** list no file, even an acknowledged one whose hosts a lost catalog had forgotten. Its slots are recorded as unlisted on the host's word. So that key, with one host,
  can still make a content ID `unavailable`, have `status` warn of its invention, and take up the catalog's room for unlisted files.
- B54: **A keeper's key with n hosts of its own** can have a store acknowledged on them alone, if it is the only member's key, or if it also writes the copy to the catalog.
- B171: **A host that answers each challenge late** is sent fewer at a time, and so can put off those of its other shelves. `status` warns that its proofs are overdue.
- B172: **A host that serves the keepers' addresses alone.** A keeper's read hides its key and not its address, and no other host's word takes
  a seat. `status` counts a host that fails six routine probes in a row, but not one that does so on a few shelves. Shares that it signed still count against it.
- B42: **A host that fails operators alone.** Stores get round it, but each operator then makes its own copy of a large file that had drawn it. A small
  store that fails its first proof there stays on the other hosts, and is charged twice.
- B651: **An operator with no quota** can have the others told `busy`, by beginning stores and not finishing them.
- B730: **Probers with seats.** Hosts with over a third of the seats can stop the keepers' clocks, with a warning. If the keepers are cut off
  from all but an attacker's hosts, those confirm the silence of the rest; `status` then warns of a surge of hosts that are gone.
- B752: **Probers that lie.** Once hosts with over a third of the seats are dead, hosts with half of the rest can stop those clocks too, by saying that they reach them.
- B55: **A wrong `not_found` on the admin's word.** A file is denied if the admin runs `end-wait` while all its hosts are away, or if keepers are restored
  from a backup without `--restored` and no host in reach has heard of anything later. A host counts as heard though it hides shelves or has an old disk: it is
  then one of a file's n−k faulty hosts. In the other direction, a miss stays `unavailable` until the admin acts, after a lost catalog or a restart of all
  keepers with k hosts away. Any k keys can be those hosts.
- B21: **Keepers that are replaced while they are cut off with over two thirds of the seats** run on. If the admin runs `end-wait` at the new keepers, or those start empty
  and meet only new hosts, the old ones deny the new files to a client that asks only them.
- B732: **Junk in a list.** A keeper, or k hosts of a group in league, can add files to its list, which are then repaired like any other. Old labels
  for k of its seats are enough. If they withhold such a file, `status` counts its slots as lost until it is stored again, or the admin runs `purge --absent`. One host can make a content ID
  that was never stored `unavailable`, have `stat` read a file in full, and after a lost catalog have `status` warn of its invention.
- B731: **A league of k hosts, during a recovery.** Until a lost catalog has the admin's word, and afterwards in a group of that time that is still empty, what they add to a list cannot be told from a file that was
  acknowledged, since shelves keep no tickets. No store counts on that group again, but the file is repaired like any other, so by withholding it they can have honest
  hosts' seats drawn again. A catalog that is lost after that forgets which listed files were on only some seats, and stores then count on them.
  Their junk can also take the offsets of true files, which are then rescued to a new group. So is their own junk, once for each of their old shelves.
- B18: **Rare or partial lies.** A host that has lost one cell in a thousand passes most challenges (though none if it has lost a contiguous half), and one that lies to readers
  only now and then may pass a probe. Neither can get a wrong byte past a reader.

### Limits
- **New hosts that sit on a move.** n−k that are drawn in a row cost a seat three steps: 4½ minutes, or 9 for a large shelf, which is inside the deadline. Steps shorten as the deadline nears, but start
  nobody while a storm leaves no host idle. They are then backed off, but a new key starts afresh.
  Where every well-placed host has failed a shelf or stays busy, it goes to one that shares a machine or a region with more of its group, until it is spread again.
- **A host that serves late.** It keeps its seats if it proves them and serves every read within a grace, as a slow honest host does. A reader that needs it waits that long.
- **A host that starves only rebuilders, in a storm.** If it seems slow, proves its shelves and serves readers, it keeps its seats until that load is gone. `status` warns of it.
- **Crowding out complaints.** Four false ones in a grace keep a host's anonymous complaints from being heard, and four hosts with seats can do
  the same to the rest. Readers still get right bytes from other hosts, and the keepers' own routine probes have a queue apart.
- **An old order, during a recovery.** A host that once had a seat can take it back on a proof of one slot if that is vacant,
  or unproved if its group is still open. Until its challenge fails it is one more of the group's lying hosts, and keeps an honest shelf out.
- **An operator that picks among fair draws.** For a small file it can choose among the shared groups that are open, up to 16 at each keeper. It can flood a host
  until keepers pass it over, or join with new keys. And a lost catalog forgets which copies had hosts of an operator's choosing.
- **False region labels.** Only the code's width protects against them. Since a region may have twice its share of a group's seats,
  labels do not protect against the loss of a region with over a third of the machines. `status` warns, and gives the limit.
- **A slot whose header is destroyed, and that its shelf's log has lost too.** If neither its packing list nor its successor names it, it goes to the trash with no challenge. It is overwritten if an older log has another file there.
  An honest keeper has had the successor prove the listed ones. If the disk gives errors there instead, the shelf stays until they pass or its volunteer deletes it.
  In a folder that has been moved under a new key no header counts, so one rotten page of an open shelf's log is enough.
- **Someone who has a copy of a host's folder.** Its key makes tags, and those on its shelves stay good after their slots are freed. With a keeper's key too, they can forge
  a slot inside an upload, which the host proves and then frees, or which hides a true one. They can act as that host too, so it is one of a file's n−k lying hosts. Guard a host's backups like its key.
- **Junk from a former holder.** A host that once had an order for a shelf can have its successor keep about two shelves' worth of unlisted
  slots, until a purge. And the count of drops is the hosts' own word, so strangers can raise a false alarm.
- **A node that has not seen the newest set** obeys a removed keeper. A host hears at its next ping from any other keeper, or when it next asks one. A client asks a
  second keeper when it first stores or fetches and once a grace, but does not wait for the answer, and cannot save it beside a read-only config.
- **An old copy of the network's folder, out of reach of the keepers,** can sign sets with `--offline` until it passes the swarm's number, and so bring a removed keeper back.
  Revoke the key once its shelves have been signed again.
- **The network's key.** It cannot be replaced without making a new network.
- **Privacy.** Anyone who knows a content ID can read the file, and anyone can list the hosts. Encrypt first if that matters.
- **Floods.** Memory is bounded, but readers are anonymous and unmetered, and any link can be filled. A host that is flooded until it
  fails its keeper's reads for a whole grace loses that shelf. Keys on ten thousand addresses can keep new hosts from joining.
  A record in the catalog is taken for good by each banned key, and by each large store that an operator begins and abandons, up to 256 a day at each keeper.
- **A volunteer's own network.** UPnP has no authentication, so a device in the house can pose as the router, and keep a
  host from being reached. It cannot choose the IP that the host advertises.
- **A keeper as a dialler.** It opens a TLS connection to any public address that a joining host names, and to private ones if the
  join comes from one, unless it is a guest of a public network (B1715). A host that gave a name can later point it anywhere, and learns nothing by that ([B763](bugs/b763-a-name-can-lead-a-keeper-to-a-private-address.md)).
- **Quotas through a loss.** Usage, bans and offences are lost if every keeper's disk is, and what was never committed
  in a dead keeper's group is charged to nobody. Such slots are charged only at sealing, so an operator can overrun its quota until then.
  A host that refuses an upload and keeps it has the operator charged for that slot, an nth of the file's cost.
- **The gateway's own port.** It is plain HTTP, and its clients must trust it or check the content ID themselves.
