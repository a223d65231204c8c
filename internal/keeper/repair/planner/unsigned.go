package planner

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A network that had a limit on each invitation takes no store until its admin has signed sides, or their absence.
// Meanwhile repair keeps its files within that limit: no invitation holds over n−k seats, if possible not even
// together with the guests, since whoever has a leaked invitation can bring guests too.

// AwaitsSides reports whether the groups of a code are in that state.
func (s Swarm) AwaitsSides(code erasure.Code) bool {
	return placement.WasLimited(code, s.UnsignedInvitations)
}

// heldBy returns the seats of a host's invitation, or of the largest one for a guest, and those of the guests.
func heldBy(seated []placement.Host, h placement.Host) (invitation, guests int) {
	for id, held := range placement.HostsPerInvitation(seated) {
		if id == h.Invitation || h.Guest {
			invitation = max(invitation, held)
		}
	}
	return invitation, len(seated) - len(placement.WithoutGuests(seated))
}

// overLimit returns the last seats of each invitation that has too many, and those of the guests that would add too many to one.
func (s Swarm) overLimit(rec *group.Record) (indexes []int) {
	var kept []placement.Host
	for _, guests := range []bool{false, true} {
		for i, seat := range rec.Seats {
			if h := s.host(seat.Host); h.Guest == guests && h.present() {
				if invitation, others := heldBy(kept, h.Host); invitation+others >= rec.Code.N-rec.Code.K {
					indexes = append(indexes, i)
				} else {
					kept = append(kept, h.Host)
				}
			}
		}
	}
	return indexes
}

// withinLimit divides the tier of a seat's proper hosts, and puts those that keep the limit first.
// A good shelf never takes an invitation over its limit, but if it is departing it may stay with the same.
func (s *search) withinLimit(proper tier) []tier {
	spare, holder := s.rec.Code.N-s.rec.Code.K, s.host(s.need.Holder)
	held, guests := placement.HostsPerInvitation(s.seated), len(s.seated)-len(placement.WithoutGuests(s.seated))
	largest, _ := heldBy(s.seated, placement.Host{Guest: true})
	tiers := []tier{
		func(h placement.Host) bool {
			return proper(h) && (h.Guest && largest+guests < spare || !h.Guest && held[h.Invitation]+guests < spare)
		},
		func(h placement.Host) bool {
			leaves := s.need.Reason == seats.Departing && !s.need.StandIn
			return proper(h) && (held[h.Invitation] < spare || leaves && h.Invitation == holder.Invitation)
		},
		proper,
	}
	switch {
	case s.need.LacksSlots():
		return tiers
	case s.need.StandIn && holder.Guest && holder.MaySit(s.rec.Code, s.need.Shelf.Index): // Only that makes the group safer.
		return slices.Clip(tiers[:1])
	}
	return tiers[:2]
}
