package fitness

import (
	"slices"
	"time"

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
	unheard := 0
	for _, keeper := range v.Keepers {
		id := keeper.Peer.ID
		switch {
		case id == v.Self || RestingReason(keeper) != "":
		case !s.members.HeardWithin(id, lately):
			unheard++
		case slices.ContainsFunc(v.Hosts, func(h view.Host) bool { return h.Keeper == id && h.Reachable() && time.Since(h.StatusAt) < lately }):
			return true
		}
	}
	return unheard >= 2
}
