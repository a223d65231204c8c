package trash

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// needed tells a host which of the shelves in its trash must stay there. While some hosts have yet to be heard, all must,
// and so must one of a group that the catalog knows nothing of, that keeps a file which no group lists, or that the host could not show.
func (s *Service) needed(ctx context.Context, from rpc.Caller, shelves []group.ShelfID) ([]api.Need, error) {
	if len(shelves) > api.InventoryPage {
		return nil, rpc.Errorf(rpc.Usage, "a question names at most %d shelves", api.InventoryPage)
	}
	complete, v := s.KnowsAll(ctx), s.View()
	if v.Session == 0 {
		return nil, node.ErrNoQuorum
	}
	asker, _ := s.Catalog.HostByID(from.ID)
	needed := make([]api.Need, len(shelves))
	for i, shelf := range shelves {
		if rec, known := s.Catalog.Group(shelf.Group); !complete || !known || asker.HasUnread(shelf) || s.Catalog.KeepsUnprotected(asker.Num, shelf) {
			needed[i] = api.Needed
		} else if s.ContentsOf(rec).Files > 0 {
			needed[i] = needOf(v, rec, shelf.Index, asker.Num)
		}
	}
	return needed, nil
}

// needOf returns how much a group that has files needs the shelf that a host has for one seat. If a short group
// kept all its trash, no host might have room to rebuild it. But a seat that seems sound may not be, so
// its old shelf gives way only if k other seats are sound too.
func needOf(v *view.View, rec *group.Record, index int, host group.HostNum) api.Need {
	switch {
	case v.CountsOn(host, rec, index) && seats.OwesAny(rec, index):
		return api.Needed
	case seats.Whole(rec, v.ApparentHolder):
		return api.Unneeded
	}
	others := 0
	for i := range rec.Seats {
		if i != index && !v.CountsOn(host, rec, i) && rec.WriteOffs.OnShelf(i) == 0 {
			others++
		}
	}
	if others < rec.Code.K {
		return api.Needed
	}
	return api.Useful
}
