package keepertest

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// StartRebuilds gives a helper seat 0 of some new groups, and has a rebuilder show another keeper's order for one seat of each.
func (s *Swarm) StartRebuilds(helper, rebuilder catalog.Host, index, groups int) {
	for range groups {
		code := nodetest.TwoOfFour
		rec := &group.Record{ID: group.NewID(), Code: code, Stage: group.Indexed, Contents: OneFile.Contents(), Seats: make([]group.Seat, code.N)}
		rec.Seats[0].Host = helper.Num
		nodetest.Check(s.t, s.Base.Catalog.CreateGroup(s.t.Context(), rec, OneFile))
		rec, _ = s.Base.Catalog.Group(rec.ID)
		s.Members.MonitorOf(rebuilder.Num).Publish(func(p *view.Status) {
			p.Orders = append(p.Orders, planner.Order{Shelf: group.ShelfID{Group: rec.ID, Index: index}, Version: rec.Version})
		})
	}
	s.Recount()
}
