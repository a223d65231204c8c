package trash

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// needed tells a host which of the shelves in its trash must stay there. One must if its group is unheard,
// and so must one that may have the last slots of a file which no group lists.
func (s *Service) needed(ctx context.Context, from rpc.Caller, shelves []group.ShelfID) ([]api.Need, error) {
	if len(shelves) > api.InventoryPage {
		return nil, rpc.Errorf(rpc.Usage, "a question names at most %d shelves", api.InventoryPage)
	}
	needs, err := s.needsOf(ctx, from, shelves)
	needed := make([]api.Need, len(needs))
	for i, need := range needs {
		if needed[i] = need.otherwise; len(need.holes) > 0 && need.otherwise < api.Needed {
			needed[i] = api.NeededForHoles
		}
	}
	return needed, err
}

// holes names the slots for which a shelf in a host's trash is needed. Only the host can tell whether it has any of them.
func (s *Service) holes(ctx context.Context, from rpc.Caller, shelf group.ShelfID) (api.Holes, error) {
	needs, err := s.needsOf(ctx, from, []group.ShelfID{shelf})
	if err != nil {
		return api.Holes{}, err
	}
	reply, offsets := api.Holes{Otherwise: needs[0].otherwise}, slices.Compact(slices.Sorted(slices.Values(needs[0].holes)))
	list, _ := s.Catalog.Places(shelf.Group)
	for _, p := range list {
		if _, hole := slices.BinarySearch(offsets, p.Offset); hole {
			reply.Places = append(reply.Places, p)
		}
	}
	if len(reply.Places) < len(offsets) {
		return api.Holes{}, node.ErrNoList
	}
	return reply, nil
}

// need is what a group wants of a shelf in the trash.
type need struct {
	holes     []int64  // of its seat; it must stay if it has one of those slots
	otherwise api.Need // if it has none
}

func (s *Service) needsOf(ctx context.Context, from rpc.Caller, shelves []group.ShelfID) ([]need, error) {
	complete, v := s.KnowsAll(ctx), s.View()
	waiting := !complete && s.OnlyWaitsForHosts(ctx)
	if v.Session == 0 {
		return nil, node.ErrNoQuorum
	}
	if !complete && !waiting {
		return slices.Repeat([]need{{otherwise: api.Needed}}, len(shelves)), nil
	}
	asker, _ := s.Catalog.HostByID(from.ID)
	needs, lastSlots := make([]need, len(shelves)), s.recovery.MayHaveLastSlots(ctx, asker, shelves)
	v = s.View() // That may have taken a while.
	for i, shelf := range shelves {
		if rec, known := s.Catalog.Group(shelf.Group); !known || lastSlots[i] || waiting && !isHeard(v, rec, asker.Num) {
			needs[i].otherwise = api.Needed
		} else if s.ContentsOf(rec).Files > 0 {
			needs[i].otherwise = needOf(v, rec, shelf.Index, asker.Num)
			if seats.OwesAny(rec, shelf.Index) {
				needs[i].holes = seats.FaultOf(rec, shelf.Index).Holes
			}
		}
	}
	return needs, nil
}

// isHeard reports whether the hosts that the keepers still wait for can change nothing about a group's trash on one host. The group
// has files and takes no more, and it is whole on hosts that have all shown their shelves since the restart, as that one has.
// Hosts that are gone for good would otherwise hold all trash for ever, and with it the room to rebuild their shelves.
func isHeard(v *view.View, rec *group.Record, asker group.HostNum) bool {
	unheard := func(seat group.Seat) bool { return !v.HasShown(seat.Host) || !v.Host(seat.Host).Reachable() }
	return rec.Stage == group.Indexed && rec.Contents.Files > 0 && v.HasShown(asker) &&
		!slices.ContainsFunc(rec.Seats, unheard) && seats.Whole(rec, v.ApparentHolder)
}

// needOf returns how much a group that has files needs the shelf that a host has for one seat, apart from that seat's holes. If a short group
// kept all its trash, no host might have room to rebuild it. But a seat that seems sound may not be, so
// its old shelf gives way only if k other seats are sound too.
func needOf(v *view.View, rec *group.Record, index int, host group.HostNum) api.Need {
	switch {
	case v.CountsOnTrashed(host, rec, index), seats.FaultOf(rec, index).Seed != slot.Seed{}: // or its holder owes a proof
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
