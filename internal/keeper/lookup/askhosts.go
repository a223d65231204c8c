package lookup

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// hostsAtOnce are asked for files that the catalog cannot list.
	hostsAtOnce = 256
	// slotsOfHost is the most slots of one file that a host is believed to have, so that a liar crowds no true place out.
	slotsOfHost = 4
)

// askHosts returns where hosts say that they have some files, if the catalog takes no writes. It may be old, and could not record that.
// A look-up costs a call to each host whose shelves are not on record, so only one at a time does this.
func (s *Service) askHosts(ctx context.Context, v *view.View, cids []slot.ContentID) map[slot.ContentID][]api.Location {
	if len(cids) == 0 || s.Catalog.WriteError() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout()/2)
	defer cancel()
	select {
	case s.asking <- struct{}{}:
		defer func() { <-s.asking }()
	case <-ctx.Done():
		return nil
	}
	var req api.LocateRequest
	found := map[slot.ContentID][]api.Location{}
	for _, cid := range cids {
		req.Files, found[cid] = append(req.Files, slot.PrefixOf(cid)), nil
	}
	slices.Sort(req.Files)
	var mu sync.Mutex
	_ = task.EachOf(s.unscannedHosts(v), hostsAtOnce, func(host rpc.Peer) error {
		slots, taken := s.slotsOn(ctx, host, req), map[slot.ContentID]int{}
		mu.Lock()
		defer mu.Unlock()
		for _, held := range slots {
			cid := held.Place.Entry.CID
			if places, wanted := found[cid]; wanted && taken[cid] < slotsOfHost && held.Place.Validate() == nil {
				found[cid], taken[cid] = withSlot(places, held.Shelf.Group, held.Place, api.Source{Index: held.Shelf.Index, Peer: host}), taken[cid]+1
			}
		}
		return nil
	})
	for cid, places := range found {
		slices.SortStableFunc(places, func(a, b api.Location) int { return len(b.Sources) - len(a.Sources) })
		found[cid] = places[:min(len(places), slotsOfHost)]
	}
	return found
}

func (s *Service) unscannedHosts(v *view.View) []rpc.Peer {
	hosts := s.members.Unrecorded()
	for h := range v.All() {
		if h.Reachable() && !v.HasShown(h.Num) {
			hosts = append(hosts, h.Record.Peer)
		}
	}
	return hosts
}

// slotsOn returns as much of a host's answer as comes in time.
func (s *Service) slotsOn(ctx context.Context, host rpc.Peer, req api.LocateRequest) (slots []api.HeldSlot) {
	for len(slots) < slotsOfHost*len(req.Files) {
		reply, err := api.Locate.Do(ctx, s.Client, host, req)
		if slots, req.From = append(slots, reply.Slots...), reply.Next; err != nil || req.From == nil {
			break
		}
	}
	return slots
}

// withClaims adds to the catalog's locations of a file what hosts have claimed. A listed file's seats may have moved since a backup.
func withClaims(known, claimed []api.Location) []api.Location {
	for _, l := range claimed {
		for _, source := range l.Sources {
			known = withSlot(known, l.Group, l.Place, source)
		}
	}
	return known
}

func withSlot(places []api.Location, id group.ID, place group.Place, source api.Source) []api.Location {
	at := slices.IndexFunc(places, func(l api.Location) bool { return l.Group == id && l.Place == place })
	if at < 0 {
		at, places = len(places), append(places, api.Location{Group: id, Place: place})
	}
	if sources := &places[at].Sources; len(*sources) < 3*place.Entry.Code.N {
		*sources = addSource(*sources, source)
	}
	return places
}

// addSource adds a source, unless its shelf is named already.
func addSource(sources []api.Source, source api.Source) []api.Source {
	if slices.ContainsFunc(sources, func(other api.Source) bool { return other.Index == source.Index && other.Peer == source.Peer }) {
		return sources
	}
	return append(sources, source)
}
