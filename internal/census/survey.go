package census

import (
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Survey follows the check that begins each generation of the catalog.
//
// A keeper cannot tell by itself that its disk went back in time. So whenever
// etcd starts from disks, not from a running quorum, a new generation begins,
// and nobody says not_found until the hosts have shown their shelves.
type Survey struct {
	generation uint64
	began      time.Duration // in fair time
	rush       time.Duration // when hosts were last coming in faster than newcomers do
	heard      int           // hosts, at that time
	done       bool
}

// mostSurvey is how many graces a catalog that is behind waits for hosts that
// are there but slow. Each of a survey's four steps may take them nearly one.
const mostSurvey = 4

// Update reports whether every group must have come to light, and whether
// repairs have waited for that as long as they can.
func (s *Survey) Update(v *View, now time.Duration, network settings.Network) (sure, over bool) {
	if s.generation != v.Generation.Number {
		s.generation, s.began, s.rush, s.heard, s.done = v.Generation.Number, now, now, 0, false
	}
	grace := network.Deadline.Grace()
	over = now-s.began > mostSurvey*grace
	if s.done || v.Session == 0 {
		return s.done, s.done || over
	}
	var heard, unheard int
	for h := range v.All() {
		switch {
		case h.Pulse.Surveyed == s.generation:
			heard++
		case over && h.Shelves == 0 && !v.Generation.Behind: // anyone can join, and show nothing
		case h.Record.Standing == wire.Good || h.Record.Standing == wire.Leaving:
			unheard++
		}
	}
	if heard > s.heard+s.heard/100 {
		s.rush, s.heard = now, heard
	}
	// A file that is still promised is on k honest hosts, so with fewer than k
	// unheard, one of them has shown it.
	// A large swarm may have k that never will. Once they have had their time, and
	// nearly all others have answered, they are among a file's gone or lying hosts.
	s.done = heard >= network.Code.K && (unheard < network.Code.K || over && 10*unheard < heard)
	if v.Generation.Behind {
		// But this catalog may not know of all the hosts, nor of the seats of those
		// that it does. It gives them the grace to join again, and time to be heard.
		s.done = s.done && now-s.rush > grace && (unheard == 0 || over)
	}
	return s.done, s.done || over
}

// Surveying reports whether the catalog has gone back in time, and hosts may yet
// come with what it has forgotten.
func (v *View) Surveying() bool { return v.Generation.Behind && !v.Surveyed }
