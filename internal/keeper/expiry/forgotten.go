package expiry

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A backup may bring back the record of a group that has ended since. If the keepers' indexes are not as old, nobody has its
// list. No keeper could then challenge its hosts, or ever be sure of the catalog. Only the date suggests that it has ended, and its shelves
// may as well be on hosts that are away. So its holders that have no shelf only lose their seats, which destroys nothing. The group
// is then abandoned, which holds nothing up, and ends like any other once the catalog's clock says so.

// vacateForgotten takes their seats from the holders that have no shelf, in those of some groups whose lists cannot be had.
func (s *Service) vacateForgotten(ctx context.Context, ids []group.ID) error {
	return task.EachOf(ids[:min(len(ids), maxSweep)], writesAtOnce, func(id group.ID) error {
		asked, known := s.Catalog.Group(id)
		if !known || s.lists.FetchList(ctx, id) {
			return nil
		}
		lacking := s.lackShelves(ctx, asked)
		if !slices.Contains(lacking, true) {
			return nil
		}
		_, err := s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error {
			for i := range min(len(rec.Seats), len(lacking)) {
				if lacking[i] && rec.Seats[i] == asked.Seats[i] {
					seats.Vacate(rec, i)
				}
			}
			return nil
		})
		return err
	})
}

// hasHolder reports whether any of a group's seats has a host that is not gone.
func hasHolder(v *view.View, rec *group.Record) bool {
	return slices.ContainsFunc(rec.Seats, func(seat group.Seat) bool { return v.Holder(seat.Host).Presence != seats.Gone })
}

// lackShelves reports for each seat whether its holder says that it has no shelf. Silence says nothing.
func (s *Service) lackShelves(ctx context.Context, rec *group.Record) []bool {
	holders := s.PeersOf(rec)
	lacking := make([]bool, len(holders))
	task.Each(len(holders), func(i int) {
		if s.View().Holder(rec.Seats[i].Host).Presence != seats.Gone {
			_, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.Describe, holders[i], group.ShelfID{Group: rec.ID, Index: i})
			lacking[i] = rpc.CodeOf(err) == rpc.NotFound
		}
	})
	return lacking
}
