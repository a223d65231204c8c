package census

import (
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Survey follows the check that begins each generation of the catalog.
//
// A keeper cannot tell by itself that its disk went back in time. So whenever
// etcd starts from disks, not from a running quorum, a new generation begins.
// Repairs wait a little, for the hosts that are in reach to show their shelves.
// Nobody says not_found until nearly all hosts have, however long that takes: one
// that has not been heard may hold anything.
type Survey struct {
	generation uint64
	behind     bool
	began      time.Duration // in fair time
	rush       time.Duration // when hosts were last coming in faster than newcomers do
	heard      int           // hosts, at that time
	sure, over bool
}

// mostSurvey is how many graces repairs wait for hosts that are there but slow.
// Each of a survey's four steps may take them nearly one.
const mostSurvey = 4

// Update reports whether every group must have come to light, and whether repairs
// have waited for that as long as they should.
func (s *Survey) Update(v *View, now time.Duration, network settings.Network) (sure, over bool) {
	g, k, grace := v.Generation, network.Code.K, network.Deadline.Grace()
	if s.generation != g.Number {
		began := now
		if s.behind && now-s.began < 2*mostSurvey*grace {
			// Two catalogs that run at once keep finding that they are behind each other.
			// Repairs still have half of the time.
			began = s.began
		}
		*s = Survey{generation: g.Number, began: began, rush: now}
	}
	s.behind, s.over = g.Behind, s.over || now-s.began > mostSurvey*grace
	s.sure = s.sure || s.over && g.Wait.Over // by another keeper's survey, or the admin's word
	if s.sure || v.Session == 0 {
		return s.sure, s.over
	}

	var heard, unheard, gone int
	for h := range v.All() {
		switch {
		case h.Pulse.Surveyed == g.Number:
			heard++
		case h.Record.Standing == wire.Good || h.Record.Standing == wire.Leaving:
			unheard++
		case h.Record.Standing == wire.Gone && h.Record.Revision > g.Wait.Began:
			gone++ // giving a host up tells us nothing of what it holds
		}
	}
	if heard > s.heard+s.heard/100 {
		s.rush, s.heard = now, heard
	}
	if heard < k {
		return false, s.over
	}
	// Keys are free, so they count only towards a longer wait, or where the catalog knew
	// of them all. A file that is still promised is on k honest hosts: with fewer than k
	// hosts unheard, or k seats, one of them has shown it.
	missing := g.Wait.Seats - v.SeatsHeard()
	nearlyAll := missing < int64(k) || 10*missing <= g.Wait.Seats
	if g.Behind {
		// This catalog may not know of all the hosts, so it gives them the grace to join
		// again. Until one brings a mark, it does not know how many seats there were.
		s.over = s.over || unheard == 0 && now-s.rush > grace
		s.sure = s.over && nearlyAll && g.Wait.Through != 0
	} else {
		s.over = s.over || unheard < k
		s.sure = unheard+gone < k || s.over && (g.Wait.Over || nearlyAll && g.Wait.Seats > 0)
	}
	return s.sure, s.over
}

// SeatsHeard returns how many of the seats that are waited for have been shown.
func (v *View) SeatsHeard() (seats int64) {
	for h := range v.All() {
		if h.Pulse.Surveyed == v.Generation.Number {
			seats += int64(h.Pulse.Shown)
		}
	}
	return seats
}

// Surveying reports whether the catalog has gone back in time, and hosts may yet
// come with what it has forgotten.
func (v *View) Surveying() bool { return v.Generation.Behind && !v.Surveyed }
