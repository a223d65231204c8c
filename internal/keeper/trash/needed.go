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
// and so must one of a group that the catalog knows nothing of.
func (s *Service) needed(ctx context.Context, from rpc.Caller, shelves []group.ShelfID) ([]bool, error) {
	if len(shelves) > api.InventoryPage {
		return nil, rpc.Errorf(rpc.Usage, "a question names at most %d shelves", api.InventoryPage)
	}
	complete, v := s.KnowsAll(ctx), s.View()
	if v.Session == 0 {
		return nil, node.ErrNoQuorum
	}
	asker, _ := s.Catalog.HostByID(from.ID)
	needed := make([]bool, len(shelves))
	for i, shelf := range shelves {
		rec, known := s.Catalog.Group(shelf.Group)
		needed[i] = !complete || !known || s.ContentsOf(rec).Files > 0 && mayLack(v, rec, shelf.Index, asker.Num)
	}
	return needed, nil
}

// mayLack reports whether a group that has files is short of slots, or may lack those that a host has for one seat.
func mayLack(v *view.View, rec *group.Record, index int, host group.HostNum) bool {
	return !seats.Whole(rec, v.ApparentHolder) || v.CountsOn(host, rec, index) && seats.OwesAny(rec, index)
}
