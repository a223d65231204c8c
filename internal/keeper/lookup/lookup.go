package lookup

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// maxLocations is the most in an answer, and 8 for each of the most files.
	maxLocations = 2048
	// maxSources is the most in an answer, shared equally among its locations. With the longest
	// address a source takes 180 bytes, so these take 14 of the 16 MiB that an answer may have.
	maxSources = 40 * maxLocations
	// maxPage is the most for one file, and keeps its reader from waiting for megabytes.
	maxPage = 128
)

// Lookup answers from whatever this keeper knows, quorum or none, since a wrong
// hint costs only time. It is the word "never" that must be earned.
func (s *Service) Lookup(ctx context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
	if len(req.CIDs) > api.MaxLookup {
		return nil, rpc.Errorf(rpc.Usage, "a look-up names at most %d files", api.MaxLookup)
	}
	if req.Current && !s.CatchUp(ctx) {
		return nil, s.Unavailable()
	}
	found, reply := make([][]catalog.Found, len(req.CIDs)), make([]api.Whereabouts, len(req.CIDs))
	missed := false
	for i, cid := range req.CIDs {
		listed := s.Catalog.Find(cid)
		found[i], reply[i].Next = page(listed, req)
		reply[i].Genuine = s.intake.GenuineRoots(listed)
		missed = missed || len(found[i]) == 0
	}
	var judged func() node.Miss
	if missed || req.Fresh {
		judged = s.judgeMiss(ctx)
	}

	v, locations := s.View(), 0
	var doubtful []slot.ContentID
	for i, cid := range req.CIDs {
		if req.Fresh || len(found[i]) == 0 {
			all := s.findAnywhere(cid)
			if len(all) == 0 {
				miss := judged()
				reply[i].Never, reply[i].Loss = miss.Never, miss.Loss
			}
			if !reply[i].Never && req.From == nil && req.Root == nil {
				doubtful = append(doubtful, cid)
			}
			found[i], reply[i].Next = page(all, req)
		}
		locations += len(found[i])
	}
	knowsAll := req.Fresh && judged().KnowsAll && !(missed && s.mayLackForgottenFiles())
	onHosts := s.askHosts(ctx, v, doubtful)
	s.giveMarkOf(ctx, slices.Concat(found...))
	for i := range reply {
		reply[i].Incomplete, reply[i].KnowsAll = v.Phase != view.Complete, knowsAll
		for _, c := range s.healthiestFirst(v, found[i]) {
			reach := groups.Reach{Fresh: req.Fresh, Unlisted: c.isKeptBy, Spares: req.Fresh, Building: req.Fresh && c.count(v, view.Held) < c.record.Code.N}
			sources := s.groups.Sources(v, c.record, reach)
			// A reader who needs more than these asks about that one file.
			sources = sources[:min(len(sources), maxSources/locations)]
			reply[i].Locations = append(reply[i].Locations, api.Location{Group: c.record.ID, Place: c.place, Sources: sources})
		}
		reply[i].Locations = withClaims(reply[i].Locations, onHosts[req.CIDs[i]])
	}
	return reply, nil
}

// giveMarkOf has a reader remember that this catalog had some files, so that no backup of it denies them to that reader.
// Only a catalog that is believed gives it, or a stray copy of a keeper could stop its readers' names at the true keepers.
func (s *Service) giveMarkOf(ctx context.Context, found []catalog.Found) {
	if revision, g := s.Catalog.ListedBy(found), s.Catalog.Generation(); revision > 0 && s.IsBelieved(g) {
		s.GiveMark(ctx, group.Mark{Generation: g.Number, Revision: revision})
	}
}

// mayLackForgottenFiles reports whether the catalog was lost, and a host has since shown more unlisted files than it has room for.
// A reader finds the rest only by asking the hosts.
func (s *Service) mayLackForgottenFiles() bool {
	if !s.Catalog.Generation().WasLost() {
		return false
	}
	_, cut := s.Catalog.UnlistedGroups()
	return cut > 0
}

// judgeMiss must be called before a search. The function that it returns says, after
// the search, what a miss means: nothing, if the index was emptied, or the first file struck out, in between.
func (s *Service) judgeMiss(ctx context.Context) func() node.Miss {
	indexed, miss := s.Catalog.StaysIndexed(), s.JudgeMiss(ctx)
	return func() node.Miss {
		switch {
		case miss.Never && indexed() && !s.Catalog.Generation().WasLost():
			return miss
		case miss.Loss != "" && s.Catalog.HasListsBut(s.View().Abandoned):
			return miss
		}
		return node.Miss{KnowsAll: miss.KnowsAll && indexed()}
	}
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
	if req.Root != nil {
		found = slices.DeleteFunc(slices.Clone(found), func(f catalog.Found) bool { return f.Place.Entry.Root != *req.Root })
	}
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
		rec, ok := s.Catalog.Group(f.Group)
		if !ok { // A revoked key's labels make no record, and their shelves' files are only unlisted.
			rec = &group.Record{ID: f.Group, Code: f.Place.Entry.Code}
		}
		copies = append(copies, copyOf{rec, f.Place})
	}
	slices.SortStableFunc(copies, func(a, b copyOf) int { return cmp.Compare(b.count(v, view.Held), a.count(v, view.Held)) })
	return copies
}

// isKeptBy reports whether a shelf keeps the copy beyond its group's list.
func (c copyOf) isKeptBy(u catalog.Unlisted) bool { return u.Places.Has(c.place) }
