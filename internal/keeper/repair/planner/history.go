package planner

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// history is what has been done about a shelf's need.
type history struct {
	clock
	need  seats.Need
	seen  time.Time // the last round that considered the need
	moves []*Move   // under way, oldest first

	behind int // how many lost shelves were waiting ahead of it, when it last found no host

	loaded       bool // what the record says of earlier keepers' tries
	holderAsked  bool
	finishedBy   group.HostNum   // had finished the shelf when its move was interrupted; or Vacant
	triedHosts   []group.HostNum // the last maxTried hosts that failed or were late, the latest last
	failures     int             // moves that have failed in a row
	lateFailures int             // those of them that were late, and of low risk
	falseHoles   bool            // a host left a hole that the keeper could have filled
	retryAt      time.Time       // no host is asked before this
	retryTriedAt time.Time       // none of triedHosts is asked before this

	noRoom        map[group.HostNum]roomRefusal
	missed        miss      // see misses.go
	extraMissedAt time.Time // when the last search for an extra move failed; zero if it did not

	retryStandbyAt time.Time // nor any standby before this
	retryWriteAt   time.Time // retryAt, if the holder had proved its whole shelf, and only the keeper's write failed
}

// maxTried is how many of the hosts that have failed a shelf are remembered.
const maxTried = 64

func (h *history) tried(num group.HostNum) bool { return slices.Contains(h.triedHosts, num) }

func (h *history) addTried(num group.HostNum) {
	others := slices.DeleteFunc(h.triedHosts, func(old group.HostNum) bool { return old == num })
	h.triedHosts = append(others[max(0, len(others)+1-maxTried):], num)
}

// shareTried begins a history with the hosts that earlier keepers have tried, and has further ones saved for the next.
// Else a keeper that keeps restarting would offer a shelf to the same liars for ever. A storm makes many hosts late
// and keeps the catalog busy, so it saves only those of endangered groups.
func (r *round) shareTried(h *history, rec *group.Record) {
	if !h.loaded && h.need.Reason == seats.Lost {
		saved := seats.Tried(rec, h.need)
		for _, num := range saved {
			h.addTried(num)
		}
		h.loaded, h.failures = true, max(h.failures, len(saved))
	}
	r.saveTried(h, rec, h.triedHosts...)
}

func (r *round) saveTried(h *history, rec *group.Record, tried ...group.HostNum) {
	if hosts := seats.Untold(rec, h.need, tried); len(hosts) > 0 && r.SaveTried != nil && (!r.storm || h.need.Endangered) {
		r.SaveTried(h.need, hosts)
	}
}

// firstMove returns the move that is neither extra nor late, if there is one.
func (h *history) firstMove(now time.Time) *Move {
	if i := slices.IndexFunc(h.moves, func(mv *Move) bool { return !mv.Extra && !mv.late(now) }); i >= 0 {
		return h.moves[i]
	}
	return nil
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
	case newLoss && need.Reason == seats.AtRisk && need.SinceMS == was.SinceMS: // A silence does not stop the clock of older holes.
		*h = history{moves: h.moves, clock: h.clock}
	case newLoss || was.Reason == seats.Misplaced && need.Reason != seats.Misplaced:
		*h = history{moves: h.moves, clock: startClock(r.now)}
	case need.SinceMS != was.SinceMS && need.Reason != seats.Lost:
		h.clock, h.retryTriedAt, h.falseHoles, h.holderAsked = startClock(r.now), time.Time{}, false, false
	case need.SinceMS != was.SinceMS:
		h.retryTriedAt = time.Time{}
	case need.Reason == seats.Holed && was.Margin < 0: // Nobody could have filled the holes until now.
		h.clock = startClock(r.now)
	}
	h.need, h.seen = need, r.now
	return h
}
