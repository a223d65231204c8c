package fitness

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// uncalled reports whether this keeper cannot be called. Its hosts are then silent to the other keepers,
// which cannot use them. Every keeper asks every other for gossip once a beat, through a relay if need be,
// so the sign is that none has asked. No host can bring that about.
//
// The fault could also be the callers', and the work must not go to a keeper that can make no calls. So it
// takes a working keeper that is heard to reach its hosts, or two that this one cannot call either.
func (s *Service) uncalled(v *view.View) bool {
	lately := s.Deadline.UnfitAfter()
	if s.members.UnaskedFor() < lately {
		return false
	}
	heard, unheard := s.othersAtWork(v)
	return len(unheard) >= 2 || slices.ContainsFunc(v.Hosts, func(h view.Host) bool {
		return slices.Contains(heard, h.Keeper) && h.Reachable() && time.Since(h.StatusAt) < lately
	})
}

// callsNoKeeper reports whether two or more other keepers are at work, and this one has heard none of them for a grace.
// It could then use none of their hosts for its groups. If the fault is theirs, they have given up their work by then.
func (s *Service) callsNoKeeper(v *view.View) bool {
	if heard, unheard := s.othersAtWork(v); len(heard) > 0 || len(unheard) < 2 {
		s.heardAnyAt = time.Now()
	}
	return time.Since(s.heardAnyAt) > s.Deadline.Grace()
}

// othersAtWork sorts the other keepers that do not rest by whether gossip has lately come from them.
func (s *Service) othersAtWork(v *view.View) (heard, unheard []identity.ID) {
	for _, keeper := range v.Keepers {
		switch id := keeper.Peer.ID; {
		case id == v.Self || RestingReason(keeper) != "":
		case s.members.HeardWithin(id, s.Deadline.UnfitAfter()):
			heard = append(heard, id)
		default:
			unheard = append(unheard, id)
		}
	}
	return heard, unheard
}
