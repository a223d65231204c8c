package intake

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A host keeps every slot that it has proved, so a store that is never committed can
// still take space for good. Only the keeper that gave the ticket knows whose it
// was, and it charges that operator once the group is sealed.

var billTask = &task.Kind{Name: "charge for uncommitted slots", Limit: 8}

// uncommitted is the places of one group that were given out and never committed.
type uncommitted struct {
	seats     []group.Seat // as they last were; a group that is sealed empty gives them up
	operators map[group.Place]identity.ID
}

func (u uncommitted) has(p group.Place) bool {
	_, ok := u.operators[p]
	return ok
}

func (u uncommitted) hasAnyOf(operator identity.ID) bool {
	for _, owner := range u.operators {
		if owner == operator {
			return true
		}
	}
	return false
}

// charged records that a commit has, or may have, charged for a place.
func (tt *ticketTable) charged(g *openGroup, place group.Place) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	tt.settled(g.id, g.uncommitted, place)
	delete(g.uncommitted.operators, place)
}

// due returns what each operator owes, given the places that each shelf has proved, and
// the bytes of those that no packing list will count.
//
// A file on k shelves is listed and repaired, so it costs as much as if it had been
// committed. One on fewer costs its slots' part of that. So a host that refuses an
// upload and keeps it costs the operator the room that this takes on its own disk, and no more.
func (u uncommitted) due(proved []group.List) (costs map[identity.ID]int64, unlisted int64) {
	slots := map[group.Place]int{}
	for _, place := range slices.Concat(proved...) {
		slots[place]++
	}
	costs = map[identity.ID]int64{}
	for place, count := range slots {
		switch e, operator := place.Entry, u.operators[place]; {
		case count >= e.Code.K:
			costs[operator] += catalog.Cost(e)
		default:
			costs[operator] += catalog.Cost(e) * int64(count) / int64(e.Code.N)
			unlisted += e.Layout().Span() * int64(count)
		}
	}
	return costs, unlisted
}

// among returns those of a shelf's places that are u's, in order and once each.
func (u uncommitted) among(reported group.List) (places group.List) {
	for _, p := range slices.SortedFunc(slices.Values(reported), func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) }) {
		if u.has(p) && (len(places) == 0 || p.Offset > places[len(places)-1].Offset) {
			places = append(places, p)
		}
	}
	return places
}

// countKeeping returns how many of a group's shelves are recorded to keep one of u's places.
func (u uncommitted) countKeeping(shelves []catalog.Unlisted) (count int) {
	for _, shelf := range shelves {
		if slices.ContainsFunc(shelf.Places, u.has) {
			count++
		}
	}
	return count
}

// bill charges for the uncommitted slots of a sealed group. A host that does not
// answer now is taken to have none.
func (s *Service) bill(ctx context.Context, rec *group.Record, u uncommitted) error {
	proved := make([]group.List, len(u.seats))
	task.Each(len(u.seats), func(i int) {
		ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
		defer cancel()
		if h, ok := s.Catalog.Host(u.seats[i].Host); ok {
			proved[i] = s.provedOn(ctx, rec, i, h.Peer, u)
		}
	})
	costs, unlisted := u.due(proved)
	return s.Catalog.ChargeUncommitted(ctx, rec.ID, costs, unlisted)
}

// provedOn returns the places of u that a shelf keeps, and can prove.
func (s *Service) provedOn(ctx context.Context, rec *group.Record, index int, host rpc.Peer, u uncommitted) group.List {
	// The seal frees what is not kept. If the shelf has had it already, this changes nothing.
	_ = s.groups.SealShelf(ctx, rec, index, host)
	shelf := group.ShelfID{Group: rec.ID, Index: index}
	d, err := api.Describe.Do(ctx, s.Client, host, shelf)
	places := u.among(slices.Concat(d.Unlisted, d.Places)) // it may have joined the list since
	if err != nil || len(places) == 0 {
		return nil
	}
	if a, err := s.Challenger.Ask(ctx, s.Client, challenge.NewQuestion(host, shelf, places)); err != nil || a.Slots != judge.Passed {
		return nil
	}
	return places
}

// startBilling bills the groups that have left the ticket table, whose lock the caller holds.
// Each has one try, since a write that seems to fail may have been made.
func (s *Service) startBilling() {
	for id, u := range s.table.unbilled {
		rec, ok := s.Catalog.Group(id)
		if ok && rec.Stage == group.Open {
			continue
		}
		s.Tasks.Start(billTask, id, func(ctx context.Context) error {
			defer s.table.billed(id)
			if !ok {
				return nil
			}
			s.table.mu.Lock()
			u.operators = maps.Clone(u.operators) // A last commit may still be returning.
			s.table.mu.Unlock()
			return s.bill(ctx, rec, u)
		})
	}
}

func (tt *ticketTable) billed(id group.ID) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	for p := range tt.unbilled[id].operators {
		tt.settled(id, tt.unbilled[id], p)
	}
	delete(tt.unbilled, id)
}
