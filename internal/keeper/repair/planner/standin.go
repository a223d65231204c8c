package planner

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A stand-in is a host in a seat that the rules on invitations would deny it: a guest in an invited seat, or
// a host beyond its invitation's limit. At worst it deletes its shelf, which leaves the seat as empty as it
// was. So a repair takes a stand-in rather than miss its deadline, and the stand-in is replaced as soon as
// a proper host can be found. Until then the group acknowledges no store.

// StandIns returns the indexes of a group's seats that stand-ins hold. Of an invitation with too many seats,
// those are the last, since guests may take them over too.
func (s Swarm) StandIns(rec *group.Record) (indexes []int) {
	if !s.Closed {
		return nil
	}
	held, most := map[identity.InvitationID]int{}, s.LimitsOf(rec.Code).PerInvitation
	for i, seat := range rec.Seats {
		h := s.host(seat.Host)
		if most > 0 && h.Invitation != 0 && (h.Member || h.Reachable) {
			if held[h.Invitation]++; held[h.Invitation] > most {
				indexes = append(indexes, i)
			}
		} else if !h.MaySit(rec.Code, i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// SurplusGuests returns the guests' seats by which the guests and the largest invitation together hold more than a file
// can spare. Whoever has a leaked invitation can bring guests too. Such guests are no stand-ins, and stop no
// store, but they give way once a host of another invitation is free.
func (s Swarm) SurplusGuests(rec *group.Record) (indexes []int) {
	if s.LimitsOf(rec.Code).PerInvitation == 0 {
		return nil
	}
	together := 0
	for _, held := range placement.HostsPerInvitation(s.Seated(rec, -1)) {
		together = max(together, held)
	}
	for i, seat := range rec.Seats {
		if h := s.host(seat.Host); h.Guest && (h.Member || h.Reachable) {
			if together++; together > rec.Code.N-rec.Code.K {
				indexes = append(indexes, i)
			}
		}
	}
	return indexes
}

// Replacements returns a need for each of a group's stand-ins, or else of its surplus guests, whose seat has none
// among the group's other needs.
func (s Swarm) Replacements(rec *group.Record, others []seats.Need) (needs []seats.Need) {
	indexes := s.StandIns(rec)
	if len(indexes) == 0 {
		indexes = s.SurplusGuests(rec)
	}
	for _, i := range indexes {
		if seats.OwesAny(rec, i) && !slices.ContainsFunc(others, func(n seats.Need) bool { return n.Shelf.Index == i }) {
			need := needToMove(rec, i, seats.Departing)
			need.StandIn = true
			needs = append(needs, need)
		}
	}
	return needs
}

// needToMove returns the need to move a good shelf to a better host. It goes last in the queue.
func needToMove(rec *group.Record, index int, reason seats.Reason) seats.Need {
	return seats.Need{
		Shelf: group.ShelfID{Group: rec.ID, Index: index}, Holder: rec.Seats[index].Host, Reason: reason,
		SinceMS: math.MaxInt64, Bytes: rec.Contents.Span, Margin: rec.Code.N - rec.Code.K, Extant: true,
	}
}

// limitsFor returns the limits for a seat's next host. A good shelf never takes an invitation over its limit.
// But if it is departing from one that is over already, it may go to another host of the same.
func (s Swarm) limitsFor(rec *group.Record, index int, departing bool) placement.Limits {
	limits, held := s.LimitsOf(rec.Code), 0
	if limits.PerInvitation == 0 {
		return limits
	}
	if invitation := s.host(rec.Seats[index].Host).Invitation; departing && invitation != 0 {
		held = 1 + placement.HostsPerInvitation(s.Seated(rec, index))[invitation]
	}
	limits.PerInvitation = max(held, limits.PerInvitation)
	return limits
}

// HasSuccessor reports whether the rules on invitations would let any member take over a departing shelf.
func (s Swarm) HasSuccessor(rec *group.Record, index int) bool {
	limits, seated := s.limitsFor(rec, index, true).Anywhere(rec.Code), s.Seated(rec, index)
	return slices.ContainsFunc(s.Hosts, func(h Host) bool {
		return h.Member && h.MaySit(rec.Code, index) && rec.IndexOf(h.Num) < 0 && limits.Admits(seated, h.Host)
	})
}

// A tier is the hosts that one pass of a search may take, as far as invitations go.
type tier struct {
	limits placement.Limits // before any loosening for machines, regions and newcomers
	guests bool
}

// tiers returns the tiers to search, the best first. An open network has one.
func (s *search) tiers() (tiers []tier) {
	if !s.Closed {
		return []tier{{limits: s.LimitsOf(s.rec.Code)}}
	}
	need, code := s.need, s.rec.Code
	limits := s.limitsFor(s.rec, need.Shelf.Index, need.Reason == seats.Departing && !need.StandIn)
	unlimited := limits
	unlimited.PerInvitation = 0
	guestSeat := need.Shelf.Index >= placement.InvitedSeats(code)
	if need.StandIn && guestSeat && s.host(need.Holder).Guest { // A surplus guest moves only if that makes the group safer.
		return []tier{{limits: limits.SafestFirst()[0]}}
	}

	// Guests, or a leaked invitation, can offer one host after another that never finishes.
	// So a repair that hosts have held up for long is no longer steered towards them.
	if s.overdue() && len(s.triedHosts) > 0 {
		return []tier{{unlimited, false}, {unlimited, true}}
	}
	for _, l := range limits.SafestFirst() {
		tiers = append(tiers, tier{l, guestSeat})
	}
	if limits.PerInvitation > 0 && lacksSlots(need) {
		tiers = append(tiers, tier{unlimited, guestSeat})
	}
	if !guestSeat && lacksSlots(need) {
		tiers = append(tiers, tier{unlimited, true})
	}
	return tiers
}

// lacksSlots reports false for a need to move a good shelf.
func lacksSlots(need seats.Need) bool {
	return need.Reason != seats.Departing && need.Reason != seats.Misplaced
}

// onlyImproves reports whether the move's one purpose is to meet the placement limits, so that looser ones are no use to it.
func (s *search) onlyImproves() bool {
	return s.need.Reason == seats.Misplaced || s.need.StandIn && s.host(s.need.Holder).MaySit(s.rec.Code, s.need.Shelf.Index)
}

// overdue reports whether a repair can wait no longer for a better tier. It has had a step of its clock,
// and either half of its deadline is gone, which leaves time for three more, or the group is down to k slots.
func (s *search) overdue() bool {
	left := s.deadlineOf(s.need).Sub(s.now)
	return lacksSlots(s.need) && s.steps > 0 && (left < time.Duration(s.deadline)/2 || s.need.Margin <= 0)
}

// worthWaiting reports whether the present tier has a host that may yet meet the need: one that is
// busy, or is rebuilding the shelf now, and has not failed it.
func (s *search) worthWaiting() bool {
	limits := s.tier.limits.Anywhere(s.rec.Code)
	hopeful := func(h placement.Host) bool { return s.inTier(h) && !s.tried(h.Num) && limits.Admits(s.seated, h) }
	return s.holderMayRepair() && !s.tried(s.need.Holder) ||
		slices.ContainsFunc(s.history.moves, func(mv *Move) bool { return hopeful(s.host(mv.To).Host) }) ||
		s.exists(limits, func(h placement.Host) bool { return s.hasRoom(h) && !s.tried(h.Num) })
}

func (s *search) inTier(h placement.Host) bool { return !h.Guest || s.tier.guests }
