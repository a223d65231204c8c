package planner

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Each outage moves a host's seats to those that stay up, and a storm then waits for the fullest. So in the calm a standby whose
// machine is below its part of the seats takes its seat back from a holder whose machine is above. Nothing is sent, and the
// holder becomes the standby. journal/levelling-the-seats.md has the figures, and what a liar can do.
//
// These moves never pass through a [Planner], so they take none of its budgets or hosts, and their failures back no repair off.

// Levelling returns the moves of one turn, by host. turn must be the same number for all keepers, and rise by one each time.
// standbysOn returns a host's standbys, in any order.
//
// A host is one keeper's in each turn, or each would fill it. All keepers together begin at most one move for every two hosts,
// which at the target is 220 writes a second, under half of a storm's.
func (s Swarm) Levelling(rng *rand.Rand, turn int, standbysOn func(group.HostNum) []group.ShelfID) (byHost [][]*Move) {
	var takers []group.HostNum
	keepers := max(1, s.Planners)
	for i := range s.Hosts {
		if h := &s.Hosts[i]; h.mayGain() && (i+turn)%keepers == s.Planner {
			takers = append(takers, h.Num)
		}
	}
	rng.Shuffle(len(takers), func(i, j int) { takers[i], takers[j] = takers[j], takers[i] })
	left, taken := max(1, s.Pool.Len()/2/keepers), map[group.ID]bool{}
	for _, num := range takers {
		moves := s.takeBack(num, standbysOn(num), min(left, placement.MostTakenBack), taken)
		if len(moves) > 0 {
			byHost = append(byHost, moves)
		}
		if left -= len(moves); left == 0 {
			break
		}
	}
	return byHost
}

// takeBack returns up to most moves to one host, from the fullest holders. It adds their groups to taken, since two moves
// in one group could each meet the limits alone.
func (s Swarm) takeBack(to group.HostNum, standbys []group.ShelfID, most int, taken map[group.ID]bool) (moves []*Move) {
	type seat struct {
		shelf   group.ShelfID
		rec     *group.Record
		surplus float64
	}
	var offered []seat
	for _, shelf := range standbys {
		if rec, ours := s.Group(shelf.Group); ours && shelf.Index < len(rec.Seats) && s.leavesEnough(s.host(to), rec) {
			if surplus := s.host(rec.Seats[shelf.Index].Host).Surplus; surplus > 0 {
				offered = append(offered, seat{shelf, rec, surplus})
			}
		}
	}
	slices.SortFunc(offered, func(a, b seat) int { return cmp.Or(cmp.Compare(b.surplus, a.surplus), a.shelf.Compare(b.shelf)) })
	for _, o := range offered {
		if len(moves) == most {
			break
		} else if mv := s.LevellingMove(o.rec, o.shelf.Index, to); mv != nil && !taken[o.rec.ID] {
			moves, taken[o.rec.ID] = append(moves, mv), true
		}
	}
	return moves
}

// LevellingMove returns the move by which a host that has a seat's standby takes that seat back, or nil if it may not now.
// The group must need no other work, and no limit of placement is loosened.
func (s Swarm) LevellingMove(rec *group.Record, index int, to group.HostNum) *Move {
	taker, holder := s.host(to), s.host(rec.Seats[index].Host)
	limits := s.LimitsOf(rec.Code)
	if !s.leavesEnough(taker, rec) || !taker.mayGain() || holder.Surplus <= 0 || holder.Seats <= taker.Seats+placement.MostTakenBack ||
		!taker.suits(rec.Code, index) || rec.IndexOf(to) >= 0 || !limits.Admits(s.Seated(rec, index), taker.Host) || !s.needsNoWork(rec) {
		return nil
	}
	return &Move{Need: needToMove(rec, index, seats.Misplaced), To: to, Limits: limits, Standby: true, Yields: true}
}

// leavesEnough reports whether a host can take a sound seat at no cost to repairs. They may need the group's seats for
// newcomers, or the room that the shelf would have left once its day in the trash was over.
func (s *Swarm) leavesEnough(taker *Host, rec *group.Record) bool {
	return taker.Free >= int64(taker.Seats)*rec.Contents.Span && (!taker.Newcomer || s.LimitsOf(rec.Code).Newcomers >= rec.Code.N)
}

// mayGain reports whether a host has too few seats, and would be among the first to be drawn.
func (h *Host) mayGain() bool {
	return h.Surplus < 0 && h.helps() && !h.OutOfReach && !h.unsound() && !h.Unwritable && !h.Shedding
}

// needsNoWork reports whether a group has files, and each of its seats a sound shelf on a host that is fit to keep it.
func (s Swarm) needsNoWork(rec *group.Record) bool {
	if !s.isAtRest(rec) || rec.Contents.Files == 0 || rec.Rescue || rec.AwaitsDraw() || len(s.StandIns(rec)) > 0 {
		return false
	}
	for i, seat := range rec.Seats {
		if rec.Unproved.Has(i) || s.Hosts[seat.Host].Shedding {
			return false
		}
	}
	return true
}
