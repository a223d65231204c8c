// Package shelf is a host's disk: one sparse file for each shelf, which says
// what it is and needs no index. docs/format.md has the layout.
//
// A place is a range of the shelf that a keeper has given to one file's slot. A slot is kept
// once anyone may have relied on it: the host has proved or rebuilt it, or a packing list
// names it. The host never frees or overwrites a kept slot by itself. Three rules see to that:
//
//   - A slot's header has a tag that only this host can make, and such slots never
//     overlap. So the headers say where the slots are, whatever the slots contain.
//     The log of places is checked against them before anything is written or freed.
//   - Short of a handover, a purge or the end of a slot's own term, the host frees only what it has not finished
//     writing, and its own uploads of this run that nobody has relied on ([Shelf.free]).
//     It writes only over zeros, or over the same slot ([Shelf.makeWay]). Bytes of no
//     slot that lie in a rebuild's way go to the trash first ([Shelf.setAside]).
//   - Every proof comes from [Shelf.Keep], which returns a slot once it is kept, synced
//     and known not to be torn ([wholeness]), and never one that has failed a check.
//
// No slot, head or list is cached, and no file stays open between uses, so what is
// deleted or overwritten behind the host's back shows at the next use.
// Only [Shelf.Summarize] may be told to repeat itself.
// Callers check signatures. What is on the disk is taken to have been checked,
// so a shelf outlives the revocation of the keeper that ordered it.
//
// # Order of writes
//
//   - Both copies of the head are never unsynced, and the one that counts is overwritten last.
//     The list, and the slots of a rebuild, are synced before the head that seals them. A new
//     list goes in the area that the head does not name.
//   - A place is written to the log before any byte of its slot. An upload syncs both at once;
//     a rebuild syncs its places first. The log's writer stays with one copy of a page until a
//     sync begins, and then takes the one with the lowest count.
//   - A head says clean only if every slot with a header was whole and synced before it was
//     written. That is taken off, durably, before any slot is written or purged.
//   - Before pages are written over, they are synced in a .repair file, a batch at a time. That is durably
//     removed once the shelf is synced, and before those pages are written again.
//   - What has been freed is synced before another place is logged, so that no old header
//     comes back over a new slot.
//   - A shelf proves nothing until the folder has been synced with its present name.
//   - After a sync has failed, a shelf takes no more writes. An .unsynced file says so to the
//     next process, and stays while the shelf is in the trash. When the shelf is next labelled
//     all its pages are written again: to a new file that then takes its name, or in place if room is short.
package shelf
