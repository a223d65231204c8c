package keeper

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// maxLocations is the most in an answer. That leaves 8 KiB of a look-up's limit
	// for each, where 40 sources take under 3, and 8 for each of the most files.
	maxLocations = 2048
	// maxPage is the most for one file, and keeps its reader from waiting for megabytes.
	maxPage = 128
)

// lookup answers from whatever this keeper knows, quorum or none, since a wrong
// hint costs only time. It is the word "never" that must be earned.
func (k *Keeper) lookup(ctx context.Context, _ wire.Caller, req wire.LookupRequest) ([]wire.Whereabouts, error) {
	if len(req.CIDs) > wire.MaxLookup {
		return nil, wire.Errorf(wire.Usage, "a look-up names at most %d files", wire.MaxLookup)
	}
	found, reply := make([][]catalog.Found, len(req.CIDs)), make([]wire.Whereabouts, len(req.CIDs))
	missed := false
	for i, cid := range req.CIDs {
		found[i], reply[i].Next = page(k.catalog.Find(cid), req)
		missed = missed || len(found[i]) == 0
	}
	indexed := k.catalog.StaysIndexed()
	complete := (missed || req.Fresh) && k.knowsAll(ctx)

	v := k.view.Load()
	for i, cid := range req.CIDs {
		if req.Fresh || len(found[i]) == 0 {
			all := k.findAnywhere(cid)
			reply[i].Never = complete && len(all) == 0 && indexed()
			found[i], reply[i].Next = page(all, req)
		}
		reply[i].Surveying = !v.Surveyed
		for _, c := range k.healthiestFirst(v, found[i]) {
			reply[i].Locations = append(reply[i].Locations, wire.Location{Group: c.record.ID, Place: c.place, Sources: k.sourcesOf(v, c, req.Fresh)})
		}
	}
	return reply, nil
}

// findAnywhere is [catalog.Catalog.Find] with the places that are in no list. Readers check
// what they get, so the hosts' word is enough. But it takes k hosts to add to the places
// of a file that is listed, or any one could slow its readers with false ones.
func (k *Keeper) findAnywhere(cid slot.ContentID) []catalog.Found {
	unlisted := k.catalog.FindUnlisted(cid, 1)
	listed := k.catalog.Find(cid)
	if len(listed) > 0 && len(unlisted) > 0 {
		unlisted = k.catalog.FindUnlisted(cid, listed[0].Place.Entry.Code.K)
	}
	return catalog.OldestFirst(append(listed, unlisted...))
}

// page returns those of a file's places that a look-up is to name, and where the
// rest begin. That means the same to every keeper, whatever is stored meanwhile.
func page(found []catalog.Found, req wire.LookupRequest) (_ []catalog.Found, next *group.Spot) {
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
func (c copyOf) count(v *census.View, state string) int {
	n := 0
	for i := range c.record.Seats {
		if v.SlotState(c.record, i, c.place.Offset) == state {
			n++
		}
	}
	return n
}

func (k *Keeper) healthiestFirst(v *census.View, found []catalog.Found) []copyOf {
	var copies []copyOf
	for _, f := range found {
		if rec, ok := k.catalog.Group(f.Group); ok {
			copies = append(copies, copyOf{rec, f.Place})
		}
	}
	slices.SortStableFunc(copies, func(a, b copyOf) int { return cmp.Compare(b.count(v, census.Held), a.count(v, census.Held)) })
	return copies
}

// sourcesOf adds to a group's sources the shelves without a seat that keep one of its
// files beyond the list.
func (k *Keeper) sourcesOf(v *census.View, c copyOf, fresh bool) []wire.Source {
	sources := k.sources(v, c.record, fresh)
	for _, u := range k.catalog.UnlistedIn(c.record.ID) {
		s, ok := k.source(v, u.Host, fresh)
		s.Index = u.Shelf.Index
		named := slices.ContainsFunc(sources, func(other wire.Source) bool { return other.Index == s.Index && other.Peer == s.Peer })
		if ok && !named && u.Places.Has(c.place) {
			sources = append(sources, s)
		}
	}
	return sources
}

// sources returns every host that may have some of a group's slots. Health is
// per stripe, so even a shelf that is given up for lost is worth a try.
func (k *Keeper) sources(v *census.View, rec *group.Record, fresh bool) []wire.Source {
	sources := make([]wire.Source, 0, len(rec.Seats))
	add := func(index int, num group.HostNum, doubtful bool) {
		if s, ok := k.source(v, num, fresh); ok {
			s.Index, s.Doubtful = index, s.Doubtful || doubtful
			sources = append(sources, s)
		}
	}
	for i, seat := range rec.Seats {
		trouble := repair.TroubleOf(rec, i)
		add(i, seat.Host, trouble.Kind != 0)
		for _, num := range trouble.Former {
			add(i, num, true)
		}
	}
	return sources
}

// source has the view's word for a host, which is ten times as quick to get as the
// catalog's. But one that the view lacks may have joined since, or have taken the
// number of one that it has for gone.
func (k *Keeper) source(v *census.View, num group.HostNum, fresh bool) (wire.Source, bool) {
	if s, ok := v.Source(num); ok && !fresh {
		return s, true
	}
	record, ok := k.catalog.Host(num)
	return v.Host(num).Source(record), ok
}
