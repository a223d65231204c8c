package audit

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// hostAudit is what this service remembers of one of the keeper's own hosts.
type hostAudit struct {
	lastRound  time.Duration                // when its due challenges were last queued
	lastProbe  time.Duration                // when its last routine probe began
	lastReturn time.Duration                // when it was last read from because it had come back
	lastSource time.Duration                // see [Service.wasLastSource]
	lastHints  time.Duration                // see [Service.startHints]
	unsummed   float64                      // the share of its tagged slots that it has lately left out of its sums
	probeSoon  bool                         // it is to have an extra one
	unanswered map[groups.Holding]slot.Seed // the seed that each shelf has yet to answer, if any
	unrecorded map[groups.Holding]int64     // the losses that the catalog refused, with their steady times in milliseconds
}

// Tick starts the challenges, checks of complaints, routine probes, spot checks and comparisons that are due.
func (s *Service) Tick(v *view.View) {
	s.startSpotChecks(v)
	s.startComparisons(v)
	var due [][]load.Challenge
	defer func() { s.enqueueInTurn(due) }() // even after a panic, since they count as open
	room := s.load.RoomAhead()
	for h := range s.members.Own() {
		s.hosts.With(h.Monitor, func(a *hostAudit) {
			h.Record = h.Status.Unrecorded.With(h.Record)
			s.countUnrecorded(h, a)
			// A silent host is asked too. If it were not, it could choose when it is asked, and put that off.
			if v.Session == 0 || !h.Ready && !h.Missed {
				return
			}
			if challenges := s.dueChallenges(h, a, room <= 0); len(challenges) > 0 {
				due, room = append(due, challenges), room-len(challenges)
			}
			s.startHints(h, a)
			present := h.Ready || h.Status.OnlySlow // Otherwise package members judges the time for which it is down.
			if present {
				s.startChecks(h.Record)
				s.checkReturn(h, a)
			}
			if (present || h.Status.Reached) && s.load.HasRoomFor(routineProbeTask) {
				s.startRoutineProbe(h, a)
			}
		})
	}
}

// withAudit runs f on a host's state, if the host is this keeper's.
func (s *Service) withAudit(num group.HostNum, f func(*hostAudit)) {
	s.hosts.With(s.members.MonitorOf(num), f)
}

// set is m[key] = value, for a map that may be nil.
func set[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
