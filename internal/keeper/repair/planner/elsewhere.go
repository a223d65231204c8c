package planner

import (
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A host that ends a rebuild gets its next from the same keeper, so in a storm keepers drift apart. One that is ahead would
// give its hosts to extant shelves, while another's lost shelves waited for them. See journal/where-the-time-goes.md.

// LostElsewhere counts the shelves of other keepers' groups that are not extant, and could be rebuilt.
type LostElsewhere struct{ waiting, ordered int }

// Add counts a need, if it is of such a shelf.
func (l *LostElsewhere) Add(need seats.Need, ordered bool) {
	switch {
	case need.Extant || need.Margin < 0 || need.Reason != seats.Lost && need.Reason != seats.AtRisk:
	case ordered:
		l.ordered++
	default:
		l.waiting++
	}
}

// NoteLostElsewhere replaces the last count.
func (p *Planner) NoteLostElsewhere(l LostElsewhere) { p.elsewhere = l }

// yieldsToOtherKeepers reports whether an extant shelf should wait behind other keepers' lost shelves, as it would behind this one's.
// It does only while those are moving, and for less than a deadline, so a keeper that is stuck holds up no other.
func (r *round) yieldsToOtherKeepers(h *history) bool {
	waited := max(r.now.Sub(h.since), r.now.Sub(time.UnixMilli(h.need.SinceMS)))
	return r.storm && h.need.Extant && !h.need.Endangered && !h.asked && waited < r.deadline.LossLimit() &&
		r.elsewhere.ordered > 0 && r.elsewhere.waiting > r.Pool.Len()/8
}
