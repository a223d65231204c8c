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
// a host in another side's seat. At worst it deletes its shelf, which leaves the seat as empty as it
// was. So a repair takes a stand-in rather than miss its deadline, and the stand-in is replaced as soon as
// a proper host can be found. Until then the group acknowledges no store.
//
// A host that is out of some readers' reach is a stand-in in any seat. [seats.Needs] has it replaced.

// StandIns returns the indexes of a group's seats that stand-ins hold.
func (s Swarm) StandIns(rec *group.Record) (indexes []int) {
	if !s.Closed {
		return nil
	}
	for i, seat := range rec.Seats {
		if !s.host(seat.Host).MaySit(rec.Code, i) {
			indexes = append(indexes, i)
		}
	}
	if s.AwaitsSides(rec.Code) {
		return slices.Compact(slices.Sorted(slices.Values(append(indexes, s.overLimit(rec)...))))
	}
	return indexes
}

// Replacements returns a need for each of a group's stand-ins that can safely give way now, and whose seat has none
// among the group's other needs.
func (s Swarm) Replacements(rec *group.Record, others []seats.Need) (needs []seats.Need) {
	standIns := slices.DeleteFunc(s.StandIns(rec), func(i int) bool {
		return !seats.OwesAny(rec, i) || slices.ContainsFunc(others, func(n seats.Need) bool { return n.Shelf.Index == i })
	})
	for _, i := range s.safeToReplace(rec, standIns, others) {
		need := needToMove(rec, i, seats.Departing)
		need.StandIn = true
		needs = append(needs, need)
	}
	return needs
}

// safeToReplace returns those of some stand-ins that may give way together, in any order, and leave the file no more dependent on one side.
// To replace a host of side B in a seat of side A takes one from the k seats that must survive the loss of A. So it waits until there
// is one to spare, which the opposite moves bring about.
//
// If each side has just enough, no move can go first. One seat of each side then moves at once, provided that
// the group needs no repair and all those seats have successors. The old shelves cover the time between the swaps.
func (s Swarm) safeToReplace(rec *group.Record, standIns []int, others []seats.Need) (safe []int) {
	sided := identity.SidedSeats(rec.Code, s.Sides)
	if sided == 0 || len(standIns) == 0 {
		return standIns
	}
	held, sound := map[identity.Side]int{}, map[identity.Side]int{} // seats, and those of them that are neither lost nor at risk
	allSound := 0
	others = slices.DeleteFunc(slices.Clone(others), func(n seats.Need) bool { return n.Reason != seats.Lost && n.Reason != seats.AtRisk })
	for i, seat := range rec.Seats {
		if h := s.host(seat.Host); h.present() && !h.Guest {
			if held[h.Side]++; !slices.ContainsFunc(others, func(n seats.Need) bool { return n.Shelf.Index == i }) {
				sound[h.Side]++
				allSound++
			}
		}
	}
	var tied []int
	taken, isTied := map[identity.Side]int{}, map[identity.Side]bool{}
	for _, i := range standIns {
		side, guest := identity.SideOfSeat(i, s.Sides), s.host(rec.Seats[i].Host).Guest
		switch outside := allSound - sound[side] - taken[side]; {
		case i >= sided:
			safe = append(safe, i)
		case guest && held[side] < rec.Code.N-rec.Code.K:
			safe = append(safe, i)
			held[side]++
		case !guest && outside > rec.Code.K:
			safe = append(safe, i)
			held[side]++
			taken[side]++
		case !guest && !isTied[side]:
			tied, isTied[side] = append(tied, i), true
		}
	}
	lacksSuccessor := func(i int) bool { return !s.hasReadySuccessor(rec, i) }
	if len(safe) == 0 && len(tied) > 1 && len(others) == 0 && !slices.ContainsFunc(tied, lacksSuccessor) {
		return tied
	}
	return safe
}

// needToMove returns the need to move a good shelf to a better host. It goes last in the queue.
func needToMove(rec *group.Record, index int, reason seats.Reason) seats.Need {
	return seats.Need{
		Shelf: group.ShelfID{Group: rec.ID, Index: index}, Holder: rec.Seats[index].Host, Reason: reason,
		SinceMS: math.MaxInt64, Bytes: rec.Contents.Span, Margin: rec.Code.N - rec.Code.K, Extant: true,
	}
}

// HasSuccessor reports whether the rules on invitations would let any member take over a departing shelf.
func (s Swarm) HasSuccessor(rec *group.Record, index int) bool {
	return slices.ContainsFunc(s.Hosts, func(h Host) bool { return h.maySucceed(rec, index) })
}

// HasRival is [Swarm.HasSuccessor] for a host of any standing that is still there, since a stolen key can change standings.
func (s Swarm) HasRival(rec *group.Record, index int) bool {
	return slices.ContainsFunc(s.Hosts, func(h Host) bool { return h.present() && h.MaySit(rec.Code, index) && rec.IndexOf(h.Num) < 0 })
}

// hasReadySuccessor is [Swarm.HasSuccessor] among the hosts that answer and have room.
func (s Swarm) hasReadySuccessor(rec *group.Record, index int) bool {
	return slices.ContainsFunc(s.Hosts, func(h Host) bool { return h.Reachable && h.Free >= rec.Contents.Span && h.maySucceed(rec, index) })
}

func (h *Host) maySucceed(rec *group.Record, index int) bool {
	return h.Member && !h.BanWaits && h.suits(rec.Code, index) && rec.IndexOf(h.Num) < 0
}

// A tier is the hosts that one pass of a search may take, as far as invitations and addresses go.
type tier func(placement.Host) bool

func anyHost(placement.Host) bool      { return true }
func anyInvited(h placement.Host) bool { return !h.Guest }

// tiers returns the tiers to search, the best first. Unsound hosts come last, and get no good shelf.
func (s *search) tiers() []tier {
	tiers := s.tiersByReach()
	if !s.someUnsound {
		return tiers
	}
	unsound := func(h placement.Host) bool { return s.host(h.Num).unsound() }
	for i, t := range tiers {
		tiers[i] = func(h placement.Host) bool { return t(h) && !unsound(h) }
	}
	if s.need.LacksSlots() {
		tiers = append(tiers, unsound)
	}
	return tiers
}

// tiersByReach puts the hosts that are out of reach last, and gives them no good shelf.
//
// A repair that is held up takes them like any other. But if only hosts in reach have failed it, one that is not goes first:
// the slots may lie where no host in reach can read them, and a draw among many of those would miss the deadline.
func (s *search) tiersByReach() []tier {
	tiers := s.tiersByInvitation()
	outOfReachHost := func(num group.HostNum) bool { return s.host(num).OutOfReach }
	if !s.SomeOutOfReach || s.heldUp() && slices.ContainsFunc(s.triedHosts, outOfReachHost) {
		return tiers
	}
	var inReach, outOfReach []tier
	for _, t := range tiers {
		inReach = append(inReach, func(h placement.Host) bool { return t(h) && !s.host(h.Num).OutOfReach })
		outOfReach = append(outOfReach, func(h placement.Host) bool { return t(h) && s.host(h.Num).OutOfReach })
	}
	if !s.need.LacksSlots() {
		return inReach
	} else if s.heldUp() {
		var inTurn []tier
		for i := range tiers {
			inTurn = append(inTurn, outOfReach[i], tiers[i])
		}
		return inTurn
	}
	return append(inReach, outOfReach...)
}

// heldUp reports whether hosts have held a repair up for long. Guests, or a leaked invitation, can offer one host
// after another that never finishes, so such a repair is no longer steered towards them.
func (s *search) heldUp() bool { return s.overdue() && len(s.triedHosts) > 0 }

// tiersByInvitation returns one tier for an open network. In a repair that is held up, guests take turns with
// the invited hosts that have failed it, since those that fail at once are always free.
func (s *search) tiersByInvitation() []tier {
	if !s.Closed {
		return []tier{anyHost}
	} else if s.heldUp() && s.host(s.triedHosts[len(s.triedHosts)-1]).Guest {
		return []tier{anyInvited, anyHost}
	} else if s.heldUp() {
		untried := func(h placement.Host) bool { return !h.Guest && !s.tried(h.Num) }
		return []tier{untried, func(h placement.Host) bool { return h.Guest }, anyInvited}
	}
	code, index := s.rec.Code, s.need.Shelf.Index
	tiers := []tier{func(h placement.Host) bool { return h.MaySit(code, index) }}
	if s.AwaitsSides(code) {
		tiers = s.withinLimit(tiers[0])
	}
	if index < identity.SidedSeats(code, s.Sides) && s.need.LacksSlots() {
		tiers = append(tiers, anyInvited)
	}
	if index < placement.InvitedSeats(code, s.Sides) && s.need.LacksSlots() {
		tiers = append(tiers, anyHost)
	}
	return tiers
}

// onlyImproves reports whether the move's one purpose is to meet the placement limits, so that looser ones are no use to it.
func (s *search) onlyImproves() bool {
	return s.need.Reason == seats.Misplaced || s.need.StandIn && s.host(s.need.Holder).MaySit(s.rec.Code, s.need.Shelf.Index)
}

// overdue reports whether a repair can wait no longer for a better tier. It has had a step of its clock,
// and either half of its deadline is gone, which leaves time for three more, or the group is down to k slots.
func (s *search) overdue() bool {
	left := s.deadlineOf(s.need).Sub(s.now)
	return s.need.LacksSlots() && s.steps > 0 && (left < time.Duration(s.deadline)/2 || s.need.Margin <= 0)
}

// worthWaiting reports whether the present tier has a host that may yet meet the need: one that is
// busy, or is rebuilding the shelf now, and has not failed it.
func (s *search) worthWaiting() bool {
	limits := s.LimitsOf(s.rec.Code).Anywhere(s.rec.Code)
	hopeful := func(h placement.Host) bool { return s.tier(h) && !s.tried(h.Num) && limits.Admits(s.seated, h) }
	return s.holderMayRepair() && !s.tried(s.need.Holder) ||
		slices.ContainsFunc(s.history.moves, func(mv *Move) bool { return hopeful(s.host(mv.To).Host) }) ||
		s.exists(limits, func(h placement.Host) bool { return s.hasRoom(h) && !s.tried(h.Num) })
}
