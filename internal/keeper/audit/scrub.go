package audit

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// scrubTask has room for all the shelves of a typical host, whose disk may have been erased.
var scrubTask = &task.Kind{Name: "have a group scrubbed", Limit: 1024}

// scrubOthers has a group's other hosts read their shelves in full, once one shelf has been found
// damaged. Challenges miss small damage, and a file is lost if enough of it meets in one stripe.
// A host that misses the call is left to its weekly scrub.
func (s *Service) scrubOthers(damaged group.ShelfID) {
	s.Tasks.Start(scrubTask, damaged.Group, func(ctx context.Context) error {
		rec, ok := s.Catalog.Group(damaged.Group)
		if !ok {
			return nil
		}
		task.Each(len(rec.Seats), func(i int) {
			if h, ok := s.Catalog.Host(rec.Seats[i].Host); ok && i != damaged.Index && h.Standing != api.Gone {
				_, _ = node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.ScrubShelf, h.Peer, group.ShelfID{Group: rec.ID, Index: i})
			}
		})
		return nil
	})
}
