package recovery

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Evidence is all that [Reconcile] goes by, besides the group's record.
type Evidence struct {
	// A shelf that an inventory has found, and its host.
	Host     catalog.Host
	Held     api.Holding  // its line in the inventory, which is only the host's word
	Shelf    *seats.Shown // nil if no keeper signed its label, or if the rule has no use for it
	Building bool         // the host says that it is rebuilding the shelf
	Proved   bool         // the shelf has just proved every file of the list
	Unproved group.List   // but for these
	// FailedSample means that its seat is vacant, and it has just proved none of a few listed slots that it names.
	FailedSample bool

	// The host that has the shelf's seat in the record.
	Holder     *seats.Shown // its shelf; nil if it has not shown one
	HolderGone bool

	// The catalog.
	Generation belief.Generation
	Scanning   bool       // hosts in reach have yet to show their shelves in this generation
	List       group.List // the group's packing list, if this keeper has it
	UnixMS     int64
}

// Action is what a keeper is to do about a shelf, once the record is written.
type Action uint8

// The actions. None frees a slot: only a host does that, when it has challenged a successor.
const (
	Nothing      Action = iota
	Wait                // look at the shelf again soon
	Prove               // challenge the shelf, and reconcile again if it passes
	Assign              // challenge the shelf, which has its seat, and sign its assignment if it passes
	AssignHolder        // the same for the seat's holder, so that its assignment outranks this stray's
	HandOver            // ask the host to hand the shelf over to the seat's holder
)

// Reconcile is the rule of recovery. During the scan, the highest assignment by a current
// keeper has the seat. Afterwards an assignment takes only a seat that is vacant or lost.
// Every other shelf is at most a source. Reconcile returns the record as it should be, which
// is rec itself if nothing changes, and what to do next. It does no I/O.
func Reconcile(rec *group.Record, e Evidence) (*group.Record, Action) {
	index := e.Held.Shelf.Index
	switch {
	case index < 0 || index >= rec.Code.N:
		return rec, Nothing
	case rec.IndexOf(e.Host.Num) == index:
		return rec, e.forHolder(rec)
	case e.isMoving(rec):
		return rec, Wait
	case e.Shelf == nil || !seats.OwesAny(rec, index):
		return rec, HandOver
	}

	switch wins := e.winsSeat(rec); {
	case wins && (e.Proved || rec.Seats[index].Host == group.Vacant || rec.Stage == group.Open):
		// A sample is enough where nobody is displaced, and an open group has no list to prove.
		old := rec.Seats[index].Host
		rec = rec.Clone()
		if other := rec.IndexOf(e.Host.Num); other >= 0 {
			rec.Seats[other].Host = group.Vacant
			seats.MarkProved(rec, other)                      // There is nobody left to prove it.
			seats.AddSource(rec, other, e.Host.Num, e.UnixMS) // It may not have handed that shelf over.
		}
		seats.Restore(rec, e.Host.Num, *e.Shelf, slices.Concat(e.Shelf.Lacking(e.List), e.Unproved).Offsets(), e.UnixMS)
		if len(e.Unproved) > 0 {
			seats.AddSource(rec, index, old, e.UnixMS)
		}
		return rec, e.forHolder(rec)
	case wins:
		// It is a source meanwhile, since it may be one of the last k and yet be slow, or have holes.
		return e.withSource(rec), Prove
	case rec.Stage == group.Open:
		return rec, Wait
	case e.mayFill(rec) && !seats.IsSource(rec, index, e.Host.Num):
		return e.withSource(rec), Wait
	case e.needsFencing(rec):
		return e.withFence(rec), AssignHolder
	case e.Building || e.Scanning:
		return rec, Wait
	}
	return rec, HandOver
}

// isMoving reports whether the shelf is the new one of a move, for a seat that has a holder.
func (e Evidence) isMoving(rec *group.Record) bool {
	return e.Building && !e.Held.Assigned && seatOf(rec, e.Held.Shelf.Index).Host != group.Vacant
}

// forHolder returns the action for a shelf that has its seat. It lacks an assignment if its
// keeper failed just after the swap, and has a void one if the signer has been removed.
func (e Evidence) forHolder(rec *group.Record) Action {
	switch {
	case e.Held.Assigned && !e.Held.Void:
		return Nothing
	case e.Scanning || rec.Stage == group.Open:
		return Wait // A new assignment would outrank those that have yet to be shown.
	}
	return Assign
}

// winsSeat reports whether the shelf is to have its seat, if it can prove its slots.
func (e Evidence) winsSeat(rec *group.Record) bool {
	label := e.Shelf.Label
	fenced := e.isFenced(rec)
	switch {
	case !label.Assigned || e.Host.Standing == api.Banned || e.keepsOtherSeat(rec):
		return false // It never had the seat, or its host may not take one.
	case rec.Seats[label.Shelf.Index].Host == group.Vacant:
		return !fenced && !e.FailedSample && !e.contradictsList() // Nobody is displaced.
	case e.Shelf.SignerRemoved && !e.Scanning:
		return false // Otherwise a removed key could sign every lost seat over to hosts of its own.
	case e.HolderGone || seats.FaultOf(rec, label.Shelf.Index).Kind == group.Lost:
		return !fenced || rec.Unproved.Has(label.Shelf.Index) // The holder has nothing to lose, and a label alone fences nobody.
	case !e.Scanning || !e.isForgotten():
		return false // Only an assignment that the catalog has lost displaces a sound holder, and only in the scan.
	case e.Holder == nil:
		// The holder has shown no shelf to compare with. It may only be unheard, so a removed key must wait until the seat is lost.
		return !fenced && !e.Shelf.SignerRemoved
	case e.Shelf.SignerRemoved != e.Holder.SignerRemoved:
		return e.Holder.SignerRemoved // Any current keeper's assignment is above a removed one's.
	case e.Generation.UnbrokenSince(e.Holder.Label.Mark):
		// This catalog has lost nothing since it seated the holder. So the other assignment was
		// signed by a second cluster of keepers, such as one that was started from a backup.
		return false
	case !e.Holder.Label.Assigned:
		return !fenced // The holder's assignment never reached it, but the record has the swap.
	}
	return label.Compare(e.Holder.Label) > 0
}

// keepsOtherSeat reports whether the host has a seat in the group, and nothing shows that it moved from there in lost history.
func (e Evidence) keepsOtherSeat(rec *group.Record) bool {
	other := rec.IndexOf(e.Host.Num)
	return other >= 0 && !(e.Scanning && e.isForgotten() && !e.Shelf.SignerRemoved && e.Shelf.Label.Order >= rec.Seats[other].Since &&
		rec.Seats[e.Shelf.Label.Shelf.Index].Host != group.Vacant)
}

// holderCameFirst reports whether the holder has the seat only because this scan heard it first, with an
// assignment that is below this shelf's.
func (e Evidence) holderCameFirst(rec *group.Record) bool {
	return e.Scanning && rec.RecoveredMS != 0 && e.Generation.InThisRecovery(rec.RecoveredMS) && !e.Shelf.SignerRemoved &&
		e.Holder != nil && e.Generation.Forgot(e.Holder.Label.Mark) && e.Shelf.Label.Compare(e.Holder.Label) > 0
}

// contradictsList reports whether the shelf names none of the listed files, and keeps another file in the
// place of one. In the seat it would protect nothing and could never fill that hole, and the holes of a
// partial file move to no other host.
func (e Evidence) contradictsList() bool {
	overlaps := func(p group.Place) bool {
		_, fits := e.List.Fit(p)
		return !fits
	}
	return len(e.Shelf.Lacking(e.List)) == len(e.List) && slices.ContainsFunc(e.Shelf.Kept(), overlaps)
}

// isForgotten reports whether the shelf has an assignment that the record may not reflect.
func (e Evidence) isForgotten() bool {
	return e.Shelf.Label.Assigned && e.Generation.Forgot(e.Shelf.Label.Mark)
}

// needsFencing reports whether this shelf has lost the seat to the holder, and could yet win it
// in a later scan: the record does not fence it out, or its assignment is above the holder's.
func (e Evidence) needsFencing(rec *group.Record) bool {
	if e.Holder == nil || !e.isForgotten() || e.Shelf.SignerRemoved || e.Scanning && !e.Generation.UnbrokenSince(e.Holder.Label.Mark) {
		return false
	}
	label := e.Shelf.Label
	canBeOutranked := label.Mark.Generation <= e.Generation.Number
	return !e.isFenced(rec) || canBeOutranked && label.Compare(e.Holder.Label) > 0
}

// isFenced reports whether the record has given the seat to another since the shelf's label.
func (e Evidence) isFenced(rec *group.Record) bool {
	return e.Shelf.Label.Order < rec.Seats[e.Shelf.Label.Shelf.Index].Since
}

// withFence returns the record with the shelf fenced out of its seat.
func (e Evidence) withFence(rec *group.Record) *group.Record {
	if !e.isFenced(rec) {
		rec = rec.Clone()
		seats.Fence(rec, e.Shelf.Label.Shelf.Index, e.Shelf.Label.Order)
	}
	return rec
}

// mayFill reports whether the shelf may have slots that its seat lacks.
func (e Evidence) mayFill(rec *group.Record) bool {
	index := e.Shelf.Label.Shelf.Index
	t := seats.FaultOf(rec, index)
	lacksAll := rec.Seats[index].Host == group.Vacant || e.HolderGone || t.Kind == group.Lost
	return slices.ContainsFunc(e.Shelf.Kept(), func(p group.Place) bool { return lacksAll || slices.Contains(t.Holes, p.Offset) })
}

// withSource returns the record with the shelf among its seat's sources.
func (e Evidence) withSource(rec *group.Record) *group.Record {
	if index := e.Shelf.Label.Shelf.Index; !seats.IsSource(rec, index, e.Host.Num) {
		rec = rec.Clone()
		seats.AddSource(rec, index, e.Host.Num, e.UnixMS)
	}
	return rec
}
