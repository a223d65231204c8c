package expiry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A backup may bring back the record of a group that has ended since. If the keepers' indexes are not as old, nobody has its
// list. No keeper could then challenge its hosts, or ever be sure of the catalog. So such a group ends again at once, settled or not.

// endForgotten ends the groups that have no list, and too few shelves to be read.
func (s *Service) endForgotten(ctx context.Context, ids []group.ID) error {
	return task.EachOf(ids[:min(len(ids), maxSweep)], writesAtOnce, func(id group.ID) error {
		rec, known := s.Catalog.Group(id)
		if !known || s.lists.FetchList(ctx, id) || !s.lacksShelves(ctx, rec) {
			return nil
		}
		return s.end(ctx, id, s.Catalog.EndForgotten)
	})
}

// mayBeForgotten reports whether a group is worth the calls of [Service.endForgotten].
func (s *Service) mayBeForgotten(v *view.View, rec *group.Record, now time.Time) bool {
	return v.Phase != view.Scanning && s.Catalog.MayHaveEndedBefore(rec, now)
}

// lacksShelves reports whether over n−k of a group's holders are gone, or say that they have no shelf of it.
func (s *Service) lacksShelves(ctx context.Context, rec *group.Record) bool {
	var lacking atomic.Int64
	holders := s.PeersOf(rec)
	task.Each(len(holders), func(i int) {
		if s.View().Holder(rec.Seats[i].Host).Presence == seats.Gone {
			lacking.Add(1)
		} else if _, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.Describe, holders[i], group.ShelfID{Group: rec.ID, Index: i}); rpc.CodeOf(err) == rpc.NotFound {
			lacking.Add(1)
		}
	})
	return lacking.Load() > int64(rec.Code.N-rec.Code.K)
}
