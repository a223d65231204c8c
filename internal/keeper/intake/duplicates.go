package intake

import (
	"cmp"
	"context"
	"maps"
	"slices"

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
// and those that hosts may have added to a group of their choice.
func (s *Service) CopiesOf(entry slot.Entry, operator identity.ID) []catalog.Found {
	return slices.DeleteFunc(s.Catalog.Find(entry.CID), func(f catalog.Found) bool {
		rec, ok := s.Catalog.Group(f.Group)
		return f.Place.Entry != entry || ok && (rec.ChosenBy != nil && *rec.ChosenBy != operator || rec.IsPartial(f.Place.Offset))
	})
}

// findDuplicates marks the offered files that have a whole copy as stored, and says where
// those are. A single file has each of its copies tried. A batch has only the first of each,
// since a file that is left out will be offered again by itself.
func (s *Service) findDuplicates(ctx context.Context, req api.OfferRequest, files []*offeredFile) []api.Copy {
	for nth := 0; ; nth++ {
		found := s.checkCopies(ctx, req, files, nth)
		if len(found) > 0 || len(files) > 1 || nth+1 >= len(files[0].copies) {
			return found
		}
	}
}

// checkCopies returns those of some files' nth copies that are whole. Files that one operator
// stored together are pushed together by the next, so they share groups, and each group takes
// one challenge. It passes over a copy on a host that the client insists on avoiding, or a
// host that answers keepers alone could keep a file from ever being acknowledged.
func (s *Service) checkCopies(ctx context.Context, req api.OfferRequest, files []*offeredFile, nth int) []api.Copy {
	places := map[group.ID]group.List{}
	for _, f := range files {
		if nth < len(f.copies) {
			c := f.copies[nth]
			places[c.Group] = append(places[c.Group], c.Place)
		}
	}
	ids := slices.SortedFunc(maps.Keys(places), func(a, b group.ID) int { return slices.Compare(a[:], b[:]) })
	copies := make([]api.Copy, len(ids))
	task.Each(len(ids), func(i int) { copies[i], _ = s.wholeCopy(ctx, ids[i], inOrder(places[ids[i]]), !req.SkipProof) })
	avoided := func(host rpc.Peer) bool { return req.Insist && slices.Contains(req.Avoid, host.ID) }
	copies = slices.DeleteFunc(copies, func(c api.Copy) bool { return c.Hosts == nil || slices.ContainsFunc(c.Hosts, avoided) })
	for _, f := range files {
		if nth < len(f.copies) && slices.ContainsFunc(copies, func(c api.Copy) bool { return c.Group == f.copies[nth].Group }) {
			f.outcome = api.Stored
		}
	}
	return copies
}

func inOrder(places group.List) group.List {
	slices.SortFunc(places, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.Compact(places)
}

// seemsWhole reports whether nothing is known to be wrong with some files of a group.
// A write-off counts against one, whatever it proves, since it is not fully repaired.
func (s *Service) seemsWhole(rec *group.Record, places group.List) bool {
	writtenOff := func(p group.Place) bool { return rec.WriteOffs.Of(p.Offset) != nil }
	return len(rec.Seats) == rec.Code.N && !slices.ContainsFunc(places, writtenOff) && len(seats.Needs(rec, s.View().Holder)) == 0
}

// SeemsWhole reports whether nothing is known to be wrong with a copy of a file.
func (s *Service) SeemsWhole(c catalog.Found) bool {
	rec, ok := s.Catalog.Group(c.Group)
	return ok && s.seemsWhole(rec, group.List{c.Place})
}

// wholeCopy returns where some files of a group are, if they seem whole and, if
// asked, prove it.
func (s *Service) wholeCopy(ctx context.Context, id group.ID, places group.List, prove bool) (api.Copy, bool) {
	rec, ok := s.Catalog.Group(id)
	if !ok || !s.seemsWhole(rec, places) || prove && s.ProveFiles(ctx, rec, places) != nil {
		return api.Copy{}, false
	}
	return api.Copy{Group: id, Hosts: s.PeersOf(rec), Places: places}, true
}
