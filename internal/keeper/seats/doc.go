// Package seats holds the rules for a group's record: the states that each of its n seats can be in, every
// change between them, and what repair each state needs. It does no I/O.
//
// # The states of a seat
//
//   - A vacant seat has no host. It becomes held when a move ends, or when a shelf shows an assignment to it
//     and passes a sample of proofs.
//   - An unproved seat was vacant, and a recovery has given it on its assignment alone. Readers and rebuilders
//     are sent to it, and it needs no repair. But nothing may rest on it: no whole group, no handover, and no freeing
//     of trash. It is held once it has passed a challenge. If it fails, its assignment keeps no other shelf out.
//   - A held seat has a host and no fault. It goes to another host when its own leaves, is gone or is banned,
//     and a move ends. It becomes vacant if all its slots are written off.
//   - A late seat owes the answer to a challenge. The record has the seed and the time waited, for the next
//     keeper. The seat is held again if its host answers, and lost if the host stalls with no excuse. After a
//     grace and a half a rebuilt shelf takes it, whatever the excuse.
//   - A holed seat lacks some slots, because the packing list has gained a file or a move left holes. Its
//     host may fill those in place, or a move may replace it. Earlier holders stay in the record as extra
//     sources.
//   - A lost seat's host has failed a proof or admitted damage. The seat goes to another host when a move
//     ends, or when a shelf whose assignment is not below the seat's proves every file. A seat whose host is
//     gone is treated as lost.
//
// # Assignments
//
// The catalog can be lost or go back in time, so each shelf records whether it had its seat. An assignment is
// a label that a keeper signed while the catalog had that host in that seat. Assignments are ordered by
// generation, and then by the version of the group's record. During a recovery scan the highest one by a
// current keeper has the seat, and every other shelf is at most a source. So:
//
//   - If a keeper fails between giving a seat and sending its assignment, the next inventory signs one after
//     a proof. If the catalog is lost too, the old holder has the seat, and the new shelf is a source.
//   - A higher assignment that turns up after the scan displaces only a holder that is lost or gone. Any
//     other holder gets a new assignment, and the latecomer's shelf is handed over.
//   - Assignments by a second copy of the keepers count as lost history, except against one that this catalog
//     has made since it last started.
//   - Those of a removed key rank below any current keeper's, and after the scan fill only vacant seats.
//     Those of a stolen key that is still in the set count in full.
//   - A banned host takes no seat, but can be a source.
package seats
