package lookup

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// maxLocations is the most in an answer. That leaves 8 KiB of a look-up's limit
	// for each, where 40 sources take under 3, and 8 for each of the most files.
	maxLocations = 2048
	// maxPage is the most for one file, and keeps its reader from waiting for megabytes.
	maxPage = 128
)

// Lookup answers from whatever this keeper knows, quorum or none, since a wrong
// hint costs only time. It is the word "never" that must be earned.
func (s *Service) Lookup(ctx context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
	if len(req.CIDs) > api.MaxLookup {
		return nil, rpc.Errorf(rpc.Usage, "a look-up names at most %d files", api.MaxLookup)
	}
	found, reply := make([][]catalog.Found, len(req.CIDs)), make([]api.Whereabouts, len(req.CIDs))
	missed := false
	for i, cid := range req.CIDs {
		found[i], reply[i].Next = page(s.Catalog.Find(cid), req)
		missed = missed || len(found[i]) == 0
	}
	indexed := s.Catalog.StaysIndexed()
	complete := (missed || req.Fresh) && s.MayDeny(ctx)

	v := s.View()
	for i, cid := range req.CIDs {
		if req.Fresh || len(found[i]) == 0 {
			all := s.findAnywhere(cid)
			reply[i].Never = complete && len(all) == 0 && indexed()
			found[i], reply[i].Next = page(all, req)
		}
		reply[i].Incomplete = v.Phase != view.Complete
		for _, c := range s.healthiestFirst(v, found[i]) {
			reply[i].Locations = append(reply[i].Locations, api.Location{Group: c.record.ID, Place: c.place, Sources: s.sourcesOf(v, c, req.Fresh)})
		}
	}
	return reply, nil
}

// findAnywhere is [catalog.Catalog.Find] with the places that are in no list. Readers check
// what they get, so the hosts' word is enough. But it takes k hosts to add to the places
// of a file that is listed, or any one could slow its readers with false ones.
func (s *Service) findAnywhere(cid slot.ContentID) []catalog.Found {
	unlisted := s.Catalog.FindUnlisted(cid, 1)
	listed := s.Catalog.Find(cid)
	if len(listed) > 0 && len(unlisted) > 0 {
		unlisted = s.Catalog.FindUnlisted(cid, listed[0].Place.Entry.Code.K)
	}
	return catalog.OldestFirst(append(listed, unlisted...))
}

// page returns those of a file's places that a look-up is to name, and where the
// rest begin. That means the same to every keeper, whatever is stored meanwhile.
func page(found []catalog.Found, req api.LookupRequest) (_ []catalog.Found, next *group.Spot) {
	if req.From != nil {
		at, _ := slices.BinarySearchFunc(found, *req.From, func(f catalog.Found, s group.Spot) int { return f.Spot().Compare(s) })
		found = slices.Clone(found[at:]) // so as not to hold on to them all
	}
	size := min(maxPage, maxLocations/len(req.CIDs))
	if len(found) <= size {
		return found, nil
	}
	return slices.Clone(found[:size]), new(found[size].Spot())
}

// copyOf is one stored copy of a file.
type copyOf struct {
	record *group.Record
	place  group.Place
}

// count returns how many of a copy's slots are in a state.
func (c copyOf) count(v *view.View, state string) int {
	n := 0
	for i := range c.record.Seats {
		if v.SlotState(c.record, i, c.place.Offset) == state {
			n++
		}
	}
	return n
}

func (s *Service) healthiestFirst(v *view.View, found []catalog.Found) []copyOf {
	var copies []copyOf
	for _, f := range found {
		if rec, ok := s.Catalog.Group(f.Group); ok {
			copies = append(copies, copyOf{rec, f.Place})
		}
	}
	slices.SortStableFunc(copies, func(a, b copyOf) int { return cmp.Compare(b.count(v, view.Held), a.count(v, view.Held)) })
	return copies
}

// sourcesOf adds to a group's sources the shelves without a seat that keep one of its
// files beyond the list.
func (s *Service) sourcesOf(v *view.View, c copyOf, fresh bool) []api.Source {
	sources := s.groups.Sources(v, c.record, fresh)
	for _, u := range s.Catalog.UnlistedIn(c.record.ID) {
		s, ok := s.groups.Source(v, u.Host, fresh)
		s.Index = u.Shelf.Index
		named := slices.ContainsFunc(sources, func(other api.Source) bool { return other.Index == s.Index && other.Peer == s.Peer })
		if ok && !named && u.Places.Has(c.place) {
			sources = append(sources, s)
		}
	}
	return sources
}
