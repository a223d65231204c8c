// Package repair decides which shelves need rebuilding, in what order, and how
// a group's record changes as they fail and are replaced. It does no I/O.
package repair

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
)

// Presence is as much of a host's standing as repair cares about.
type Presence uint8

// The presences.
const (
	Here    Presence = iota
	Silent           // confirmed by witnesses, but inside the grace
	Leaving          // still serving
	Gone             // or banned, or never known
)

// Holder is the state of the host in a seat.
type Holder struct {
	Presence Presence
	Shed     group.Cut // the shelves that it wants moved, though it stays
	SinceMS  int64
	// Dismissed means that it is gone for failing its readers, and could still
	// prove its shelves.
	Dismissed bool
}

// Keeps reports whether the host is here, and content to hold a group's shelf.
func (h Holder) Keeps(id group.ID) bool { return h.Presence == Here && !h.Shed.Takes(id) }

// Reason is why a shelf needs work.
type Reason uint8

// The reasons.
const (
	Lost      Reason = iota + 1 // it is gone or damaged
	Departing                   // it is good, and its host wants to leave, or has no room for it
	Holed                       // it is good, but for some slots
	AtRisk                      // its host is silent. It may be rebuilt, but not yet change hands
	Misplaced                   // it is good, but shares a machine or a region with too many of its group
)

// Need is a shelf that needs work.
type Need struct {
	Shelf   group.ShelfID
	Holder  group.HostNum
	Reason  Reason
	SinceMS int64
	Bytes   int64
	// Margin is how many more of the group's shelves could be lost before one of the
	// files that this need is for. Below zero, one cannot be read from whole slots.
	Margin int
	// Endangered groups go before all others, and do not wait for the grace.
	Endangered bool
	// Extant shelves are still on their holders' disks, and go after those that are not.
	Extant bool
}

// Needs returns the work that a group needs.
func Needs(rec *group.Record, holder func(group.HostNum) Holder) []Need {
	var needs []Need
	for i, seat := range rec.Seats {
		h := holder(seat.Host)
		reason, since := reasonFor(rec.ID, TroubleOf(rec, i), h)
		if reason == 0 || !OwesAny(rec, i) {
			continue
		}
		needs = append(needs, Need{
			Shelf: group.ShelfID{Group: rec.ID, Index: i}, Holder: seat.Host, Reason: reason, SinceMS: since, Bytes: rec.Contents.Span,
			Extant: reason == Departing || h.Dismissed,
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
	for _, n := range holes {
		if n <= spare {
			worst = max(worst, n)
		}
	}
	for i, need := range needs {
		// The storm in the brief takes over a third of the spare from one group in a thousand.
		needs[i].Margin, needs[i].Endangered = margin-worst, 3*(margin-worst) < 2*spare
		if known := knownHoles(rec, need); len(known) > 0 && !slices.ContainsFunc(known, func(offset int64) bool { return holes[offset] <= spare }) {
			needs[i].Margin, needs[i].Endangered = margin-holes[known[0]], false
		}
	}
}

// knownHoles returns the slots that a need is for, unless it may be for all of them.
func knownHoles(rec *group.Record, need Need) []int64 {
	if need.Reason != Holed {
		return nil
	}
	return TroubleOf(rec, need.Shelf.Index).Holes
}

func reasonFor(id group.ID, t group.Trouble, h Holder) (Reason, int64) {
	switch {
	case t.Kind == group.Lost:
		return Lost, t.UnixMS
	case h.Presence == Gone:
		return Lost, withHoles(t, h.SinceMS)
	case h.Presence == Silent:
		return AtRisk, withHoles(t, h.SinceMS)
	case h.Presence == Leaving:
		return Departing, h.SinceMS
	case t.Kind == group.Holed:
		return Holed, t.UnixMS
	case h.Shed.Takes(id):
		return Departing, h.SinceMS
	}
	return 0, 0
}

// withHoles returns the date of a silence, or of the seat's holes if they are older.
func withHoles(t group.Trouble, unixMS int64) int64 {
	if len(t.Holes) > 0 {
		return min(t.UnixMS, unixMS)
	}
	return unixMS
}

// Sort puts needs in the order in which to meet them: groups near k first, then
// the oldest loss. A large shelf must start sooner to end as soon, so the largest
// counts as lost a lead earlier, and the others in proportion.
//
// The shelves of one group are of one size, and would all start together on the
// same helpers. So each index has only some of its lead, from a half to the whole.
func Sort(needs []Need, lead time.Duration) {
	largest := int64(1)
	for _, n := range needs {
		largest = max(largest, n.Bytes)
	}
	perByte := float64(lead.Milliseconds()) / float64(largest)
	start := func(n Need) int64 {
		const steps = 32
		part := 1 - float64(n.Shelf.Index*13%steps)/(2*steps) // neighbours far apart
		return n.SinceMS - int64(part*perByte*float64(n.Bytes))
	}
	urgency := func(n Need) int {
		const calm = 1 << 10 // above any margin
		switch {
		case n.Endangered:
			return n.Margin
		case n.Extant:
			return calm + 1
		}
		return calm
	}
	slices.SortFunc(needs, func(a, b Need) int {
		return cmp.Or(
			cmp.Compare(urgency(a), urgency(b)),
			cmp.Compare(start(a), start(b)),
			bytes.Compare(a.Shelf.Group[:], b.Shelf.Group[:]),
			cmp.Compare(a.Shelf.Index, b.Shelf.Index),
		)
	})
}
