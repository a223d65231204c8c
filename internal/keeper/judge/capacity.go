package judge

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// A host that answers late is sent only a few challenges at a time, so it can fall behind on its shelves. A keeper
// cannot tell a slow link from a host that hides a loss in that way. So neither is blamed, and neither may keep more
// shelves than it has shown that it can prove in a period. The others move, as they do from a host that is short of room.

const (
	// behindPeriods is for how many periods in a row a host must be behind, so that a busy hour costs it nothing.
	behindPeriods = 3
	// keptShare is how much it keeps of what it can prove. The rest of its time lets it catch up.
	keptShare = 0.875
)

// capacity measures how many shelves a host can prove in a period.
type capacity struct {
	behindSince time.Duration // real; zero unless the host is behind
	answers     int           // since then
	shelves     int           // that it may keep; zero for any number
	shelvesWas  int           // that it had when it was limited
	surplus     group.Cut
}

// MeasureCapacity follows a host that is behind on its proofs. Call it after each [Host.Due]. If excused is set,
// the delay may not be the host's own, and the measurement starts again.
func (h *Host) MeasureCapacity(now Time, held []group.ID, excused bool) {
	c := &h.capacity
	switch took := now.Real - c.behindSince; {
	case h.lagged == 0 || now.Real-h.lagged > h.period:
		*c = capacity{}
	case excused || h.Silent(now) || now.Real-h.through <= h.deadline.ProofLimit():
		c.behindSince = 0
	case c.behindSince == 0:
		c.behindSince, c.answers = now.Real, 0
	case took >= behindPeriods*h.period:
		perSecond := float64(c.answers) / took.Seconds()
		// A host that is only a little too slow still proves each shelf in time for a repair.
		if c.behindSince = 0; perSecond*(h.period+h.deadline.ProofLimit()).Seconds() < float64(len(held)) {
			c.shelves, c.shelvesWas = max(1, int(keptShare*perSecond*h.period.Seconds())), max(c.shelvesWas, len(held))
		}
	}
	if c.surplus = 0; c.shelves > 0 && len(held) > c.shelves {
		cuts := make([]group.Cut, len(held))
		for i, id := range held {
			cuts[i] = group.CutAfter(id)
		}
		slices.Sort(cuts)
		c.surplus = cuts[len(held)-c.shelves-1]
	}
}

// Surplus returns the shelves that the host has beyond what it can prove, and whether it must be given no more.
// The limit ends once it has answered promptly for a period.
func (h *Host) Surplus() (_ group.Cut, limited bool) {
	return h.capacity.surplus, h.capacity.shelves > 0
}
