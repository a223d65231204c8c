package planner

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// history is what has been done about a shelf's need.
type history struct {
	need       seats.Need
	seen       time.Time // the last round that considered the need
	holderAway bool      // the holder was out of reach in that round
	since      time.Time // the start of the need's turn
	moves      []*Move   // under way, oldest first

	triedHosts   []group.HostNum // the last maxTried hosts that failed or were late
	failures     int             // moves that have failed in a row
	falseHoles   bool            // a host left a hole that the keeper could have filled
	retryAt      time.Time       // no host is asked before this
	retryTriedAt time.Time       // none of triedHosts is asked before this
}

// maxTried is how many of the hosts that have failed a shelf are remembered.
const maxTried = 64

func (h *history) tried(num group.HostNum) bool { return slices.Contains(h.triedHosts, num) }

func (h *history) addTried(num group.HostNum) {
	if !h.tried(num) {
		h.triedHosts = append(h.triedHosts[max(0, len(h.triedHosts)+1-maxTried):], num)
	}
}

// historyOf returns the history of a need, brought up to date. A new loss starts with an empty history:
// that a hole could not be filled says nothing of the slots around it, and failures to spread a group out
// must not delay a real repair.
func (r *round) historyOf(need seats.Need) *history {
	h := r.histories[need.Shelf]
	if h == nil {
		h = new(history)
		r.histories[need.Shelf] = h
	}
	was := h.need
	newLoss := need.Reason != seats.Holed && (was.Reason == seats.Holed || was.Holder != need.Holder)
	switch {
	case newLoss || was.Reason == seats.Misplaced && need.Reason != seats.Misplaced:
		*h = history{moves: h.moves, since: r.now}
	case need.SinceMS != was.SinceMS:
		h.since, h.retryTriedAt, h.falseHoles = r.now, time.Time{}, false
	case need.Reason != was.Reason, need.Reason == seats.Holed && was.Margin < 0: // Nobody could have filled the holes until now.
		h.since = r.now
	case need.Reason == seats.Holed && h.holderAway && r.now.After(h.since):
		// Stop the holder's clock while it is out of reach, since it cannot be ordered to repair. The keeper's
		// network may be at fault, and the members service deals with silence.
		h.since = h.since.Add(r.now.Sub(h.seen))
	}
	h.need, h.seen, h.holderAway = need, r.now, !r.host(need.Holder).Reachable
	return h
}
