package repair

import (
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// manyFaulty groups, as after a lost catalog, take longer to look up one by one than a million take to walk.
const manyFaulty = 100_000

// troubled yields at least each group that has a fault, or a seat whose host is away or is shedding shelves. No other has a need.
func (s *Service) troubled(v *view.View) iter.Seq[*group.Record] {
	return func(yield func(*group.Record) bool) {
		faulty, few := s.groups.Faulty(manyFaulty)
		if !few {
			s.Catalog.Groups()(yield)
			return
		}
		for id := range faulty {
			if rec, ok := s.Catalog.Group(id); ok && !yield(rec) {
				return
			}
		}
		var hosts []group.HostNum
		for h := range v.All() {
			if holder := v.Holder(h.Num); holder.Presence != seats.Here || holder.Shed != 0 || holder.OutOfReach {
				hosts = append(hosts, h.Num)
			}
		}
		for rec := range catalog.Walk(s.Catalog.GroupsWith(hosts)) {
			if !faulty[rec.ID] && !yield(rec) {
				return
			}
		}
	}
}

// Needs yields each of the swarm's groups that has needs, whichever keeper it belongs to. The next group's needs overwrite them.
func (s *Service) Needs(v *view.View) iter.Seq2[*group.Record, []seats.Need] {
	return func(yield func(*group.Record, []seats.Need) bool) {
		var needs []seats.Need
		for rec := range s.troubled(v) {
			if needs = seats.NeedsInto(needs, rec, v.Holder); len(needs) > 0 && !yield(rec, needs) {
				return
			}
		}
	}
}

// ownNeeds returns the needs of this keeper's groups. The backlog is the bytes that it takes to rebuild every shelf in the swarm that has a need.
// Needs that are past the deadline count only while an eighth of the hosts are rebuilding, or those that cannot be met would be a storm for good.
func (s *Service) ownNeeds(v *view.View) (own []seats.Need, backlog float64, others planner.LostElsewhere) {
	var overdue float64
	rebuilds, dueMS := 0, time.Now().Add(-time.Duration(s.Deadline)).UnixMilli()
	for rec, needs := range s.Needs(v) {
		cost := float64(rec.Contents.Span) * rec.Code.RepairCost()
		// A dead host's last status keeps its orders.
		ordered := slices.DeleteFunc(slices.Clone(v.Rebuilds[rec.ID]), func(row shelves.Row) bool { return !v.Host(row.Host).Reachable() })
		for _, need := range needs {
			if need.SinceMS < dueMS {
				overdue += cost
			} else {
				backlog += cost
			}
		}
		if rebuilds += len(ordered); v.Ours(rec.ID) {
			own = append(own, needs...)
			continue
		}
		for _, need := range needs {
			others.Add(need, slices.ContainsFunc(ordered, func(row shelves.Row) bool { return row.Index == need.Shelf.Index }))
		}
	}
	if rebuilds > v.Pool.Len()/8 {
		backlog += overdue
	}
	return own, backlog, others
}

// AnyEndangered reports whether some group of the swarm is short of slots; see [seats.Need.Endangered].
func (s *Service) AnyEndangered(v *view.View) bool {
	for _, needs := range s.Needs(v) {
		if slices.ContainsFunc(needs, func(need seats.Need) bool { return need.Endangered }) {
			return true
		}
	}
	return false
}
