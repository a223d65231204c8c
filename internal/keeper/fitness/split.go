package fitness

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// splitOff reports whether the keepers have for a grace been split into parts that hear only themselves, and
// another part should have the work. No part could use the hosts of another. The wait lets a keeper that
// knows itself to be at fault give up its work first.
func (s *Service) splitOff(v *view.View) bool {
	heard, unheard := s.othersAtWork(v)
	// One keeper of two that is still called is not split off: the other's port may be closed. If there are more,
	// the caller may be one that rests.
	called := len(v.Keepers) == 2 && s.members.UnaskedFor() < s.Deadline.UnfitAfter()
	if called || s.keepsWork(v, append(heard, v.Self), unheard) {
		s.unsplitAt = time.Now()
	}
	return time.Since(s.unsplitAt) > s.Deadline.Grace()
}

// keepsWork reports whether a part has more keepers than there are outside it, or as many and the lowest key.
// A half that the other half hears gives way whatever its keys, since those keepers see no split and go on working.
func (s *Service) keepsWork(v *view.View, part, outside []identity.ID) bool {
	if len(part) != len(outside) {
		return len(part) > len(outside)
	} else if !slices.ContainsFunc(outside, func(id identity.ID) bool { return !s.members.HearsUs(id, s.Deadline.UnfitAfter()) }) {
		return false
	}
	lowest := slices.MinFunc(part, func(a, b identity.ID) int { return bytes.Compare(a[:], b[:]) })
	return !slices.ContainsFunc(v.Keepers, func(keeper catalog.Keeper) bool {
		return RestingReason(keeper) == "" && bytes.Compare(keeper.Peer.ID[:], lowest[:]) < 0
	})
}
