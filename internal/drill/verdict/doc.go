// Package verdict judges the record of a drill against each promise, and works out the figures of a storm. It
// is pure: no disk, socket or clock, and none of the product's logic.
//
// This comment says when each of the [Promises] applies. Change it together with the checks.
//
// # What the judge believes
//
//   - The disks. The drill's ledger sweeps each one five times a second. A slot is there if it lies in a
//     shelf's file, and matches the root that the drill worked out from the file. The trash is swept too, but
//     a slot in it does not count as held, even if it is a standby.
//   - The drill's own actions: when each fault began and ended, and each lie that its lying hosts really
//     told.
//   - Never the product's reports of health. The answers of stat and status are used only against it: to show
//     a ban, a seat that moved, a lost host that is still named, or a count that is too low. In the simulator, the
//     keepers' logs also show the seats that moved between two answers.
//
// # When a slot is lost
//
//   - When its host is killed, frozen or cut off, or starts to forge or stall its proofs.
//   - When its bytes are deleted, or so much of its shelf is spoiled that a round of challenges would miss it
//     only once in a million times.
//   - If only a few of its cells have rotted, when stat first doubts it, or a whole scrub has passed.
//   - When readers or rebuilders have three times been given wrong bytes from its shelf, or been served too
//     slowly to finish. They may hang up on one or two such replies without reading them.
//
// # The repair clock
//
// Promises of time are measured on a clock that stops only while nobody could have repaired anything, and for
// one grace afterwards. That is while:
//
//   - no majority of etcd's members is running and in touch, or all keepers that are are cut off from most
//     hosts. But a silent host's slot must still reach another disk while most members are down, if a sound
//     keeper knows of its file, no catalog has been lost, and at most n/2 hosts are down or lying (B51);
//   - the catalog refuses writes;
//   - for one slot, fewer than n hosts are running, honest, able to write and not leaving, and have a slot of its
//     file or room for one, and each of those has another slot of it;
//   - for one file, fewer than k of its slots can be read.
//
// Only a swarm that the drill fills has hosts that lack room. A host's room is what its disk has empty, less the eighth
// or 4 MiB that it keeps back, and all trash that has had a day of its running time and whose group lacks no slot.
// So no seat may stay lost for a deadline while some host could take it.
//
// A keeper that lost its disk counts as absent for a grace after it starts. The clock does not stop when one
// keeper of three fails, or when keepers keep restarting within seconds. No loss is excused for its size. But
// the drill holds too little to fill the links, so it never meets a loss that they cannot carry in time
// (B53).
//
// A shortage of hosts stops the clock for no other slot, and for no ban, revocation or freeing of space. It excuses only
// stores, and proofs while most hosts cannot give them.
//
// Each part of a large file, and their list, is held to every rule as a file is. The file may be acknowledged only
// after its parts. A fetch is owed if the list, the last part and the parts that have its range can each be read.
//
// The report counts the cases to which each rule applied, so a rule that never applied can be seen.
//
// # Rule: placed
//
//   - At every acknowledgement, a duplicate's too, the client is told a group, an offset and n distinct
//     hosts.
//   - Each of those hosts has its slot there, and could have proved its slot during the store or a fifth of a
//     grace before.
//   - In a closed network, none of them is a guest in an invited seat, or a host in another side's.
//   - Hosts that swallow slots, and clients that withhold one, make sure that only a first proof can tell.
//
// # Rule: true-bytes
//
//   - Always: whatever a fetch hands over, even before an error, is the file's bytes at that range, and
//     without an error it is all of them.
//
// # Rule: readable
//
//   - A fetch that begins after the acknowledgement succeeds within half a deadline, if the keepers had a
//     quorum and k slots were sound throughout.
//   - A slot is sound if some host that has it, seated or not, runs, tells no lies, and has had it since the
//     store or for a grace.
//
// # Rule: repaired
//
//   - No slot of an acknowledged file is lost for longer than the deadline.
//   - By then it is on another disk (or its host is back), and stat has stopped naming the lost host. A loss ends
//     when stat or a keeper's log names a host that serves the slot.
//   - If a lost catalog seats that host again, since it has rebuilt the slot, or has been back while its
//     successor is unfit, the time runs from the last stat that named a sound one.
//   - At the end no host has to keep two slots of a file (but for a stray whose slot has had no host to go to
//     for a deadline, in a swarm that is short of hosts), and no file is below k for want of slots that had
//     been lost for over two graces, and could have been noticed.
//
// # Rule: overload
//
//   - In a flood, with a full disk, or with fewer than n hosts awake, a store is acknowledged as "placed"
//     demands and in the network's code, or ends in busy, or is still waiting after half a deadline.
//   - unavailable will do only if a keeper is at fault.
//
// # Rule: remembered
//
//   - No fetch that begins after an acknowledgement ends in not_found, unless only a lying keeper had taken
//     the file and every slot had been erased by then, within a period of the store.
//   - A lost catalog is an excuse only if every host that has run since the store went back with it, and no slot is left.
//
// # Rule: no-quorum
//
//   - As "readable", with no quorum, if some keeper has run for a grace, spent a grace in a quorum after the
//     store, and has kept its disk since.
//
// # Rule: no-keeper
//
//   - As "readable", for every fetch to which neither that rule nor "no-quorum" applies. A slot does not count
//     if its host is slow, or joined during the run and keepers have not worked for a grace since (B895).
//   - Some fetches, and all those at the end, ask keepers only. They are left out, so that the other rules still test the keepers.
//
// # Rule: kept
//
//   - A slot leaves a shelf that the drill has not touched only if another host has it, and the file is then
//     on as many distinct hosts as before.
//   - That successor was running within the move before the drop, and only the drill can have taken its slot
//     since.
//   - A liar that a store replaced before its acknowledgement may free that upload, while the host that was named has the slot.
//     If that host has lost it along with the catalog, no report until a grace after the drop may give the liar the seat.
//     The group must also have had a report since, and k other slots be left, unless the drill has left fewer than k with that one.
//   - A slot rebuilt within the grace may be lost to a crash or a failing disk.
//   - No slot is dropped while the holder of another has been silent for half a grace, if the keepers are
//     calm, some host is free and nothing delayed the order. A successor whose slot the drill has destroyed
//     is still that holder for a period, and so is any such host that stat last named.
//   - Nor while another slot is on no disk, and its host only showed its label to a catalog that was lost.
//   - A slot whose repair was cut short is whole once the drill has undone its own damage.
//
// # Rule: trash
//
//   - Such a slot goes to its host's trash, and stays there for a week, or for a day if the disk is full or the drill fills the swarm,
//     unless it goes back on its shelf, or was rebuilt on a failing disk and is lost in a crash.
//   - It stays longer while no other host has the slot, once there has been time to notice that.
//   - It is gone after eight days of the host's running time; the eighth counts only while its group lacks no
//     slot and some keeper can say so.
//
// # Rule: not-banned
//
//   - status never shows a host as banned, or its ban as waiting, before it has lied.
//   - An old, empty or full disk, one erased slot and a speck of rot are not lies.
//   - Once status says that hosts with a twentieth of the bytes are banned, no more are, unless the catalog
//     is lost.
//
// # Rule: not-robbed
//
//   - A seat changes hands only if its host has lied, was silent for a grace within the last deadline, could
//     not write, is leaving, or within the deadline lacked a slot of that shelf which the swarm has not
//     freed; or if the catalog was lost while two hosts had the shelf; or if its host took a stolen keeper's
//     order about that shelf before it had heard of the key's removal; or if the old shelf went, or the new
//     one came, while a second copy of the keepers ran, or within a grace of that, or within a grace of a
//     lost catalog having k slots of the file in reach again; or if its host has another seat of the group
//     instead, and both it and the new holder have gone back to shelves that they had kept beside later ones,
//     as when a ring is undone.
//   - The same holds when a seat goes back to an earlier holder, which has stood by. A report that names one is taken
//     for stale only within a grace of the change, or if a keeper has been at fault since.
//   - A seat may also go back to level the seats, if all of these hold. A report or an acknowledgement has had the new holder
//     in that seat, or the seat changed hands between two reports while that host had the slot and was silent for a grace.
//     It has had the slot whole ever since, on its shelf or in its trash, and those of the group's other files for two graces. It may have
//     the seat, and was not banned, or unable to pass a proof, throughout. Neither the old holder nor any other of the group was silent throughout.
//     And the old holder had shelves of at least five more groups, sure strays aside, than the new one surely had seats in.
//     The old shelf is then judged by "kept" and "trash".
//   - A host may also lose its seat if no keeper could reach it for four graces, which only keeper-blind-hours does (B1621).
//   - In a closed network, a stand-in may also lose its seat, but only to a host that may have that seat.
//     A stand-in is a guest in an invited seat, or a host in another side's. No report need show that host in the seat if it
//     is a liar that had the slot already, and a keeper's log has given it the seat since the last report of the stand-in.
//   - One file of each group is followed.
//   - A run is too short for the one other lawful cause, a group being spread more widely.
//
// # Rule: liars-caught
//
//   - "repaired", for the slots that liars lost.
//   - A host that has forged proofs for ten shelves is banned within the deadline, unless the catalog was
//     lost.
//   - Once hosts that may have held a twentieth of the bytes are banned, it will do if status counts its ban
//     as waiting for the admin.
//
// # Rule: one-copy
//
//   - A file that a crowd stored at once lies in one place two deadlines later, if no keeper and none of its
//     hosts was at fault during those stores.
//   - A later store makes no second copy either, if that held until then.
//   - A slow host is at fault here, for a store that begins before it has been prompt for a grace.
//   - A try that one of its own hosts spoiled does not count, since the others keep what they have proved.
//   - While the catalog refuses writes, no file is sent in full more than once for each keeper.
//
// # Rule: not-blocked
//
//   - A file that was lost, or whose content ID a forgery took first, is stored in three tries if any new
//     file is. Those that went to a group that was open already count only if no more ordinary stores were put off.
//
// # Rule: space-back
//
//   - Two deadlines after a client vanished with slots unsent, none of those that it did send is on an honest
//     host, unless the catalog was lost.
//   - One that was killed counts too, unless the ledger had all n of its slots at once within half a grace.
//   - A slot may stay if its host had to keep it: the host stopped before the slot was overdue and was restarted, or put it in
//     its trash before then and brought it back, or copied it from one that kept it, or the killed
//     client had sent every index, to a disk or to a host that swallows slots, and so may have had it proved.
//   - The last status must then count at least as many in slots_unlisted, unless k indexes were kept and the
//     file has been made whole.
//   - It must also count what is left of a hostile operator's store that never reached k indexes.
//
// # Rule: expired
//
//   - A temporary file is held to every other rule until its term ends, in true time from the start of its store. A copy that two stores share is
//     held to the later end. Its permanent twin is another file, and so is the same content under another term.
//   - "kept" and "trash" let a slot go with no successor only if its own entry has a term, and that is over, or its host has just taken a stolen key's order.
//   - An expired shelf stays in the trash for a day, or a seventh of its term if that is less.
//   - Another five quarters of its term, a grace and a deadline later, no honest host has it on a shelf. That holds if the keepers were sure and had no second copy,
//     n hosts were fit, and no stolen key touched its group. Time in which a keeper was at fault does not count.
//   - With no fault, a publisher who fills half of the swarm's room in each term is never refused, and nor are permanent files.
//
// # Rule: bounded
//
//   - No host has over 256 MiB resident, no gateway 512 MiB and no keeper 1 GiB.
//   - Proofs are checked in every grace of a flood, if no keeper is at fault, and n hosts are fit or half can give proofs.
//
// # Rule: denied
//
//   - A store with no key, over quota, or a grace after its key was revoked ends in denied, and gets no
//     ticket, unless some host runs, and every node in reach has lost its disk since the revocation and has
//     not heard of it again.
//   - A keeper and a host that are in touch for a grace tell each other.
//   - Hosts refuse orders and tickets from a stranger, an operator and another network's keeper, and etcd
//     refuses them all.
//   - A ticket works only for its operator, at its hosts.
//   - No keeper can sign a purge or a set.
//   - Six offers of one large file do not get six sets of hosts.
//   - No host proves a slot that was forged inside an upload.
//   - While the keepers are calm, uncommitted slots fill a quota, and no operator counts on a large file's
//     copy whose hosts another chose.
//
// # Rule: counted
//
//   - Every status counts at least the lost slots that there has been time to notice, or warns that it is
//     behind.
//   - A warning of overdue complaints covers only the slots of hosts that fail their readers, here and in
//     "warned".
//   - A slot is not lost during the sweep that finds it, here and in "warned".
//   - That time is two graces for a silent host, and otherwise a period and a grace and a half.
//   - It does not run without a quorum or with every keeper blind, and starts again when the catalog is lost.
//   - Here and in "warned", a slot that a mostly down host rebuilt in its first return is lost anew from
//     then.
//   - A file that has gone from the catalog and from every disk in reach is left out, and so is a dead copy
//     that the catalog has lost, of a file that has another.
//
// # Rule: warned
//
//   - If a loss outlasts the deadline by that time, every status warns from 19/20 of the deadline on, even
//     while nobody could repair it.
//   - A copy with fewer than k slots, of a file that has another, need only be counted, and not even that if
//     the catalog has been lost since.
//   - None warns of overdue proofs, verdicts or repairs after a deadline with no fault and nothing lost.
//
// # Rule: names
//
//   - A read of a name's latest version has every key that was acknowledged or read before it began, with that value,
//     and is of no lower a version than an earlier read. A read of version N has every key acknowledged up to N.
//   - Two reads of one number agree, with or without keepers. No value is one that nobody wrote, and one writer at most creates a key.
//   - Of these, only the values are owed by a resumed name if over n-k hosts lost data, or were out of reach after the
//     catalog was lost, since the resume may then have passed over versions.
//   - What was acknowledged is never not_found. Its number is not in doubt, and once the swarm has settled the name can be read, after
//     a resume if it asks for one, unless over n-k hosts are out of reach or have lost data.
//   - Those faults need not overlap. Those that take no time must cover one group, and more than the drill's plain files.
//   - A write is not owed once every keeper, and every host that has run since, has gone back to one moment before
//     its end, and no disk has a slot left that came in between.
//   - A resume may end in busy if no store could have been taken throughout it.
//
// # Rule: settled
//
//   - 1.3 deadlines after the last fault, or at most four, status says that the catalog is complete, and
//     shows no move, unless some host lies, fewer than n are fit, and none of those could rebuild a missing slot.
//     Where only hosts that lie could take a stand-in's seat over, it may also show one for each of those that has been
//     told to rebuild that very seat, or asked how far it has come, within a grace.
//   - It counts no lost slot that the disks do not explain, and every shelf that has been left over for a
//     deadline.
//   - Then every file with k slots on honest hosts is fetched, even if some are on stray shelves.
//   - If status still awaits hosts or the admin, the drill runs end-wait first, as an admin would.
//   - To await hosts then is a violation unless hosts that may have held a tenth of the seats have left, lied
//     or lost data.
//
// # Rule: progress
//
//   - A run lasts five deadlines, with 1,000 ordinary stores acknowledged and 5,000 fetches answered.
//   - If so many stores fall wholly within times when no keeper could give an order, or fewer than n hosts were
//     fit and prompt, that the others are too few, nine in ten of those others are acknowledged.
//   - So are nine in ten of the last deadline's stores.
//   - A refusal does not count among those if, throughout it, too few invited hosts were fit to fill their seats,
//     or too few of one side. Nor does a store that a filled swarm puts off.
package verdict
