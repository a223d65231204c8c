package intake

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// CopiesOf returns the copies of a file that an operator may count on. It matches the
// whole entry, root and all, so a false file under the same content ID is never taken
// for this one. And it leaves out those whose hosts another operator had a say in,
// those that hosts may have added to a group of their choice, and those that have less than their whole term left.
func (s *Service) CopiesOf(entry slot.Entry, operator identity.ID) []catalog.Found {
	return slices.DeleteFunc(s.Catalog.Find(entry.CID), func(f catalog.Found) bool { return f.Place.Entry != entry || !s.mayShareCopy(f, operator) })
}

func (s *Service) mayShareCopy(c catalog.Found, operator identity.ID) bool {
	rec, ok := s.Catalog.Group(c.Group)
	return !ok || (rec.ChosenBy == nil || *rec.ChosenBy == operator) && !rec.IsPartial(c.Place.Offset) && s.mayCountOn(rec, c.Place.Entry.Term)
}

// findDuplicates marks the offered files that have a whole copy as stored, and says where
// those are. Each file has its copies tried in turn, oldest first.
func (s *Service) findDuplicates(ctx context.Context, req api.OfferRequest, files []*offeredFile) (found []api.Copy) {
	files = slices.Clone(files)
	for nth := 0; ; nth++ {
		files = slices.DeleteFunc(files, func(f *offeredFile) bool { return f.outcome == api.Stored || nth >= len(f.copies) })
		if len(files) == 0 {
			return found
		}
		found = append(found, s.checkCopies(ctx, req, files, nth)...)
	}
}

// checkCopies returns those of some files' nth copies that are whole. Files that one operator
// stored together are pushed together by the next, so they share groups, and each group takes
// one challenge. It passes over a copy on a host that the client insists on avoiding, or a
// host that answers keepers alone could keep a file from ever being acknowledged. But the client's own challenge
// must have failed first: a host that it could not reach a moment ago may be back.
func (s *Service) checkCopies(ctx context.Context, req api.OfferRequest, files []*offeredFile, nth int) []api.Copy {
	places := map[group.ID]group.List{}
	for _, f := range files {
		if c := f.copies[nth]; s.mayBeWhole(c) {
			places[c.Group] = append(places[c.Group], c.Place)
		}
	}
	ids := slices.SortedFunc(maps.Keys(places), func(a, b group.ID) int { return slices.Compare(a[:], b[:]) })
	copies := make([]api.Copy, len(ids))
	task.Each(len(ids), func(i int) { copies[i], _ = s.wholeCopy(ctx, ids[i], inOrder(places[ids[i]]), req) })
	avoided := func(host rpc.Peer) bool { return req.Insist && !req.SkipProof && slices.Contains(req.Avoid, host.ID) }
	copies = slices.DeleteFunc(copies, func(c api.Copy) bool { return c.Hosts == nil || slices.ContainsFunc(c.Hosts, avoided) })
	for _, f := range files {
		if at := f.copies[nth]; slices.ContainsFunc(copies, func(c api.Copy) bool { return c.Group == at.Group && c.Places.Has(at.Place) }) {
			f.outcome = api.Stored
		}
	}
	return copies
}

func inOrder(places group.List) group.List {
	slices.SortFunc(places, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.Compact(places)
}

// SeemsWhole reports whether nothing is known to be wrong with a copy of a file.
func (s *Service) SeemsWhole(c catalog.Found) bool {
	rec, ok := s.Catalog.Group(c.Group)
	return ok && s.seemsWhole(rec, c.Place)
}

// mayBeWhole is [Service.SeemsWhole] for a caller that has the copy proved if any of its seats is unproved.
func (s *Service) mayBeWhole(c catalog.Found) bool {
	rec, ok := s.Catalog.Group(c.Group)
	return ok && s.seemsWhole(asIfProved(rec), c.Place)
}

func asIfProved(rec *group.Record) *group.Record {
	proved := *rec
	proved.Unproved = nil
	return &proved
}

func (s *Service) seemsWhole(rec *group.Record, place group.Place) bool {
	v := s.View()
	return !v.HasStandIn(rec) && seats.HoldAll(rec, place.Offset, func(num group.HostNum) seats.Holder {
		if holder := v.Holder(num); holder.Presence != seats.Leaving {
			return holder
		}
		return v.ApparentHolder(num) // which tells if it is silent too
	})
}

// wholeCopy returns where some files of a group are, if they seem whole and, if
// asked, prove it. A listed file need not have been committed: hosts keep the slots of a store that
// was refused, and those join the list. So its encoding is checked too, unless that has been done.
func (s *Service) wholeCopy(ctx context.Context, id group.ID, places group.List, req api.OfferRequest) (api.Copy, bool) {
	rec, ok := s.Catalog.Group(id)
	if !ok || slices.ContainsFunc(places, func(p group.Place) bool { return !s.seemsWhole(asIfProved(rec), p) }) {
		return api.Copy{}, false
	}
	if unchecked := !s.encodingChecked(rec, places); !req.SkipProof || unchecked || rec.Unproved.Count() > 0 {
		if failed, mismatch := s.proveFiles(ctx, rec, places, unchecked, s.patienceForCopy(rec, places, req)); failed != nil || mismatch != nil {
			return api.Copy{}, false
		}
	}
	return api.Copy{Group: id, Hosts: s.PeersOf(rec), Places: places}, true
}

// patienceForCopy is the patience for [Service.proveFiles]. One missed ping is enough if the client has already waited for one of the hosts.
func (s *Service) patienceForCopy(rec *group.Record, places group.List, req api.OfferRequest) time.Duration {
	switch {
	case req.Patient:
		return 0
	case !req.SkipProof && slices.ContainsFunc(s.PeersOf(rec), func(host rpc.Peer) bool { return slices.Contains(req.Avoid, host.ID) }):
		return time.Nanosecond
	}
	return api.ProofPatience(places, rec.Code.N)
}
