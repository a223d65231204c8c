package seats

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Presence is as much of a host's standing as repair cares about.
type Presence uint8

// The presences.
const (
	Here    Presence = iota
	Silent           // confirmed by probers, but inside the grace
	Leaving          // still serving
	Gone             // or banned, or never known
)

// Holder is the state of the host in a seat.
type Holder struct {
	Presence Presence
	Shed     group.Cut // the shelves that it wants moved, though it stays
	SinceMS  int64
	// OutOfReach means that some readers cannot call it, so that it is to shed all its shelves.
	OutOfReach bool
	// Dismissed means that it is gone for failing its readers, and could still
	// prove its shelves.
	Dismissed bool
}

// Keeps reports whether the host is here, and content to hold a group's shelf.
func (h Holder) Keeps(id group.ID) bool { return h.Presence == Here && !h.sheds(id) }

func (h Holder) sheds(id group.ID) bool { return h.OutOfReach || h.Shed.Takes(id) }

// Reason is why a shelf needs work.
type Reason uint8

// The reasons.
const (
	Lost      Reason = iota + 1 // it is gone or damaged
	Departing                   // it is good, and its host wants to leave, has no room for it, is out of reach, or may be a thief's
	Holed                       // it is good, but for some slots
	AtRisk                      // its host is silent, or its answer is overdue. It may be rebuilt, but not yet change hands
	Misplaced                   // it is good, but shares a machine or a region with too many of its group, or its standby has a far emptier host
)

// Need is a shelf that needs work.
type Need struct {
	Shelf   group.ShelfID
	Holder  group.HostNum
	Reason  Reason
	SinceMS int64
	Bytes   int64
	// Margin is how many further losses of a shelf the weakest of this need's files
	// can survive. Below zero, that file cannot be read from whole slots.
	Margin int
	// Endangered groups have lost over a third of their n−k spare slots. They go before
	// all others, and do not wait for the grace.
	Endangered bool
	// Extant shelves are still on their holders' disks, and go after those that are not.
	Extant bool
	// Unanswered shelves have owed a proof for a grace, and are rebuilt at once though only at risk.
	Unanswered bool
	// StandIn means that the shelf departs because the rules on invitations deny its holder the seat.
	StandIn bool
}

// LacksSlots reports false for a need to move a good shelf.
func (n Need) LacksSlots() bool { return n.Reason != Departing && n.Reason != Misplaced }

// Needs returns the work that a group needs.
func Needs(rec *group.Record, holder func(group.HostNum) Holder) []Need {
	return NeedsInto(nil, rec, holder)
}

// NeedsInto is [Needs], written over buffer. It is for a walk through many groups: a lost catalog has 24 million needs.
func NeedsInto(buffer []Need, rec *group.Record, holder func(group.HostNum) Holder) []Need {
	needs := buffer[:0]
	sound := len(rec.Faults) == 0 && !rec.AwaitsDraw()
	for i, seat := range rec.Seats {
		h := holder(seat.Host)
		if sound && h == (Holder{}) { // A storm has this run for millions of seats.
			continue
		}
		fault := group.Fault{Index: i}
		if !sound {
			fault = FaultOf(rec, i)
		}
		reason, since := reasonFor(rec, fault, h)
		if reason == 0 && (rec.Redraw.Due.Has(i) || rec.SecondDraws.Due.Has(i)) {
			reason, since = Departing, h.SinceMS
		}
		if reason == 0 || !OwesAny(rec, i) {
			continue
		}
		needs = append(needs, Need{
			Shelf: group.ShelfID{Group: rec.ID, Index: i}, Holder: seat.Host, Reason: reason, SinceMS: since, Bytes: rec.Contents.Span,
			Extant: reason == Departing || h.Dismissed, Unanswered: fault.Overdue != 0,
		})
	}
	setMargins(rec, needs)
	return needs
}

// setMargins gives a group's needs the margin of its weakest file. Files that over n-k
// rebuilders have failed to make are left out, since no haste will help them, and they
// would keep their group at the head of the queue for ever.
func setMargins(rec *group.Record, needs []Need) {
	spare := rec.Code.N - rec.Code.K
	margin := spare
	if len(rec.Faults) == 0 { // so there are no holes
		for i := range needs {
			if needs[i].Reason != Departing {
				margin--
			}
		}
		for i := range needs {
			needs[i].setMargin(margin, spare)
		}
		return
	}
	var holes map[int64]int // by file, on shelves that are otherwise good
	for _, need := range needs {
		if known := knownHoles(rec, need); len(known) > 0 {
			if holes == nil {
				holes = map[int64]int{}
			}
			for offset := range setOf(known) {
				holes[offset]++
			}
		} else if need.Reason != Departing {
			margin--
		}
	}
	worst := 0
	for offset, n := range holes {
		// A slot that is written off is no source either. But a miscoded file gains no haste by that.
		if missing := n + rec.WriteOffs.Of(offset).Count(); missing > spare {
			holes[offset] = missing
		} else {
			worst = max(worst, n)
		}
	}
	for i, need := range needs {
		needs[i].setMargin(margin-worst, spare)
		if known := knownHoles(rec, need); len(known) > 0 && !slices.ContainsFunc(known, func(offset int64) bool { return holes[offset] <= spare }) {
			needs[i].Margin, needs[i].Endangered = margin-holes[known[0]], false
		}
	}
}

func (n *Need) setMargin(margin, spare int) {
	n.Margin, n.Endangered = margin, 3*margin < 2*spare // The loss of a region with 5% of the hosts endangers one group in a thousand.
}

// knownHoles returns the slots that a need's shelf lacks, unless it may lack all of them.
func knownHoles(rec *group.Record, need Need) []int64 {
	if need.Reason != Holed && need.Reason != Departing {
		return nil
	}
	return FaultOf(rec, need.Shelf.Index).Holes
}

func reasonFor(rec *group.Record, t group.Fault, h Holder) (Reason, int64) {
	switch {
	case t.Kind == group.Lost:
		return Lost, t.UnixMS
	case h.Presence == Gone:
		return Lost, dateOfAbsence(rec, t, h.SinceMS)
	case t.Overdue == group.Replace:
		return Lost, t.UnixMS
	case t.Overdue == group.Rebuild:
		return AtRisk, t.UnixMS
	case h.Presence == Silent:
		return AtRisk, dateOfAbsence(rec, t, h.SinceMS)
	case h.Presence == Leaving:
		return Departing, h.SinceMS
	case h.sheds(rec.ID) && !awaitsRepair(rec, t):
		return Departing, h.SinceMS
	case t.Kind == group.Holed:
		return Holed, t.UnixMS
	}
	return 0, 0
}

// awaitsRepair reports whether a seat has holes that a repair should fill. Those of a lost or partial file may stay for ever.
func awaitsRepair(rec *group.Record, t group.Fault) bool {
	fillable := func(offset int64) bool { return seatsWith(rec, offset) >= rec.Code.K && !rec.IsPartial(offset) }
	return t.Kind == group.Holed && (len(t.Holes) == 0 || slices.ContainsFunc(t.Holes, fillable))
}

// Sort puts needs in the order in which to meet them: endangered groups first, by
// margin, and then the oldest loss. A large shelf must start sooner to end as soon,
// so each loss is backdated in proportion to its size, the largest by lead.
//
// The shelves of one group are of one size, and would all start together on the
// same helpers. So the backdating is staggered by index, but only by an eighth: a storm should end with its smallest shelves.
//
// Extant shelves go last. But one that has counted as lost since before overdueMS takes its place by age, or every new loss would pass it.
func Sort(needs []Need, lead time.Duration, overdueMS int64) {
	largest := int64(1)
	for _, n := range needs {
		largest = max(largest, n.Bytes)
	}
	perByte := float64(lead.Milliseconds()) / float64(largest)
	start := func(n *Need) int64 {
		const steps = 32
		part := 1 - float64(n.Shelf.Index*13%steps)/(8*steps) // neighbours far apart
		return n.SinceMS - int64(part*perByte*float64(n.Bytes))
	}
	urgency := func(n *Need) int {
		const calm = 1 << 10 // above any margin
		switch {
		case n.Endangered:
			return n.Margin
		case n.Extant && (n.Reason != Lost || n.SinceMS >= overdueMS):
			return calm + 1
		}
		return calm
	}
	slices.SortFunc(needs, func(a, b Need) int {
		if order := cmp.Or(cmp.Compare(urgency(&a), urgency(&b)), cmp.Compare(start(&a), start(&b))); order != 0 {
			return order
		}
		return a.Shelf.Compare(b.Shelf)
	})
}

// Whole reports whether every seat of a group holds all that can be rebuilt. Only
// then are its stray shelves handed over. Otherwise one liar could take seat
// after seat, have each honest shelf handed over to it, and delete them all.
func Whole(rec *group.Record, holder func(group.HostNum) Holder) bool {
	for i, seat := range rec.Seats {
		if !OwesAny(rec, i) {
			continue
		}
		presence := holder(seat.Host).Presence
		rebuildable := func(offset int64) bool { return seatsWith(rec, offset) >= rec.Code.K }
		if presence == Silent || presence == Gone || InDoubt(rec, i) || slices.ContainsFunc(FaultOf(rec, i).Holes, rebuildable) {
			return false
		}
	}
	return true
}

// HoldAll reports whether all n seats hold their slots of the file at an offset, as far as is known. Other files' holes
// do not count against it, nor does a host's wish to give up a shelf that it serves until then. A seat that is to be
// drawn anew does, since its host may be a thief's.
func HoldAll(rec *group.Record, offset int64, holder func(group.HostNum) Holder) bool {
	for i, seat := range rec.Seats {
		fault := FaultOf(rec, i)
		switch reason, _ := reasonFor(rec, fault, holder(seat.Host)); {
		case reason == Lost, reason == AtRisk, rec.Redraw.Due.Has(i), rec.Unproved.Has(i):
			return false
		case fault.Kind == group.Holed && len(fault.Holes) == 0, Lacks(rec, i, offset):
			return false
		}
	}
	return len(rec.Seats) == rec.Code.N && rec.WriteOffs.Of(offset) == nil
}

// InDoubt reports whether a seat is unproved, or has any fault other than holes that are known.
func InDoubt(rec *group.Record, index int) bool {
	t := FaultOf(rec, index)
	return rec.Unproved.Has(index) || t.Kind != 0 && (t.Kind != group.Holed || len(t.Holes) == 0 || t.Overdue != 0)
}

func seatsWith(rec *group.Record, offset int64) (n int) {
	for i := range rec.Seats {
		if !Lacks(rec, i, offset) {
			n++
		}
	}
	return n
}

// Holders returns the hosts that may have some of a seat's slots, its own first.
func Holders(rec *group.Record, index int) []group.HostNum {
	return append([]group.HostNum{rec.Seats[index].Host}, FaultOf(rec, index).ExtraSources...)
}
