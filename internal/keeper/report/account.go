package report

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// holesTime is how long a host has to show that its trash fills no hole. The volunteer's command waits twice as long.
	holesTime = 5 * time.Second
	// holeStripes is how many stripes of each slot it is asked for: as many as one read allows.
	holeStripes = 16
)

// account tells a host how it stands. A volunteer may erase a disk on the
// strength of it, so it says whether the catalog is complete.
func (s *Service) account(ctx context.Context, from rpc.Caller, req api.AccountRequest) (api.Account, error) {
	complete := s.KnowsAll(ctx)
	v := s.View()
	h, enrolled := s.Catalog.HostByID(from.ID)
	switch {
	case v.Session == 0:
		return api.Account{}, node.ErrNoQuorum
	case !enrolled:
		return api.Account{}, rpc.Errorf(rpc.NotFound, "this host has not joined")
	}
	if h.Standing != api.Good && s.Catalog.Generation().Witnesses().Has(from.ID) { // It is needed until another has taken its place.
		complete = false
	}
	a := api.Account{
		Standing: h.Standing, Conduct: s.members.ConductOf(h), Seats: s.Catalog.ShelfCount(h.Num), Complete: complete, Grace: s.Deadline.Grace(),
		NeedsPublicAddr: v.Host(h.Num).NeedsPublicAddr, Standbys: s.Catalog.StandbysOn(h.Num),
	}
	if seen := v.Host(h.Num); h.Standing == api.Good && seen.Record.Standing == api.Good {
		a.Standing = seen.Standing()
	}
	var unknown []group.ShelfID
	copies := s.repair.NewCopySearch()
	for _, shelf := range req.Shelves {
		if rec, ok := s.Catalog.Group(shelf.Group); ok && v.CountsOn(h.Num, rec, shelf.Index) {
			a.Needed++
		} else if abandoned := ok && rec.Contents.Files > 0 && v.Abandoned(rec); abandoned && s.isReplaced(v, copies, h, rec) {
			a.Superseded++
		} else if abandoned {
			a.Stranded++
		} else if !ok && v.HasShown(h.Num) {
			unknown = append(unknown, shelf)
		}
	}
	asking, cancel := context.WithTimeout(ctx, holesTime)
	defer cancel()
	for i, lastSlots := range s.recovery.MayHaveLastSlots(asking, h, req.Trashed) {
		if lastSlots || s.needsTrashed(asking, v, h, req.Trashed[i]) {
			a.Needed++
		}
	}
	for _, shelf := range unknown {
		if s.isSuperseded(asking, h, shelf) {
			a.Superseded++
		}
	}
	if h.Standing == api.Leaving || v.Holder(h.Num).Shed != 0 {
		a.NoSuccessors = s.lacksSuccessors(v, h.Num)
	}
	return a, nil
}

// lacksSuccessors reports whether the swarm has too few other hosts, or too few invited ones, to take over one of a host's seats.
func (s *Service) lacksSuccessors(v *view.View, num group.HostNum) bool {
	others := slices.DeleteFunc(v.Shape(), func(h placement.Host) bool { return h.Num == num })
	return slices.ContainsFunc(s.Catalog.RecordsOf(num), func(rec *group.Record) bool {
		return len(others) < rec.Code.N || v.Closed && !v.Swarm.HasSuccessor(rec, rec.IndexOf(num))
	})
}

// isReplaced reports whether each of a group's files is lost and has a whole copy in another, and a host has shown that it keeps no others there.
func (s *Service) isReplaced(v *view.View, copies *repair.CopySearch, h catalog.Host, rec *group.Record) bool {
	keepsMore := slices.ContainsFunc(s.Catalog.UnlistedIn(rec.ID), func(u catalog.Unlisted) bool { return u.Host == h.Num })
	return v.HasShown(h.Num) && !keepsMore && !s.Catalog.IsCut(h.Num) && len(copies.Replaced(rec, seats.Needs(rec, v.Holder))) == rec.Contents.Files
}

// isSuperseded reports whether a host's shelf of an unknown group is empty, or else all that it keeps is on record, and every file
// that is recorded of that group has a whole copy. The other shelves count too, since this one's list may be damaged.
func (s *Service) isSuperseded(ctx context.Context, h catalog.Host, shelf group.ShelfID) bool {
	recorded, files := false, map[slot.Entry]bool{}
	for _, u := range s.Catalog.UnlistedIn(shelf.Group) {
		recorded = recorded || u.Host == h.Num && u.Shelf == shelf
		for _, p := range u.Places {
			files[p.Entry] = true
		}
	}
	if !recorded {
		return ctx.Err() == nil && s.isEmpty(ctx, h.Peer, shelf)
	}
	for e := range files {
		if !s.groups.HasWholeCopy(e) {
			return false
		}
	}
	return !s.Catalog.IsCut(h.Num)
}

// isEmpty takes a host's word for its own shelf. One whose list is damaged names no file either, but its seal counts some.
func (s *Service) isEmpty(ctx context.Context, host rpc.Peer, shelf group.ShelfID) bool {
	d, err := api.Describe.Do(ctx, s.Client, host, shelf)
	var seal group.Seal
	if err == nil && d.Seal != nil {
		seal, err = d.Seal.Peek()
	}
	return err == nil && !d.Unreadable && seal.Contents.Files == 0 && len(d.Places)+len(d.Unlisted) == 0
}

// needsTrashed reports whether the swarm may need a shelf in a host's trash. It may have the files of a group
// that the catalog has lost, or until the host has shown it, those of one that seems empty.
func (s *Service) needsTrashed(ctx context.Context, v *view.View, h catalog.Host, shelf group.ShelfID) bool {
	switch rec, known := s.Catalog.Group(shelf.Group); {
	case !known:
		return true
	case s.ContentsOf(rec).Files == 0:
		return !v.HasShown(h.Num) && h.Standing != api.Banned // A banned host never will.
	case !v.CountsOn(h.Num, rec, shelf.Index) || !seats.OwesAny(rec, shelf.Index):
		return false
	default:
		return v.CountsOnTrashed(h.Num, rec, shelf.Index) || s.mayFillHoles(ctx, v, h, rec, shelf)
	}
}

// mayFillHoles reports false only if a host says that its shelf lacks the same slots as the seat. That they have
// outlasted a repair shows nothing, since the host may have been away.
func (s *Service) mayFillHoles(ctx context.Context, v *view.View, h catalog.Host, rec *group.Record, shelf group.ShelfID) bool {
	list, listed := s.Catalog.ListOf(rec)
	if !listed || !v.Host(h.Num).Reachable() {
		return true
	}
	for holes := range slices.Chunk(seats.FaultOf(rec, shelf.Index).Holes, api.MaxSpans) {
		req, pieces := api.ReadRequest{Shelf: shelf, Form: api.Blocks, Strict: true}, int64(0)
		for _, offset := range holes {
			place, ok := list.At(offset)
			if !ok {
				return true
			}
			span := api.Span{Offset: offset, Root: [8]byte(place.Entry.Root[:]), To: max(1, min(place.Entry.Layout().Stripes(), holeStripes))}
			req.Spans, pieces = append(req.Spans, span), pieces+span.To
		}
		if !s.lacksAll(ctx, h.Peer, req, pieces) {
			return true
		}
	}
	return false
}

// lacksAll reports whether a host answers a read with a length of zero for every piece.
func (s *Service) lacksAll(ctx context.Context, host rpc.Peer, req api.ReadRequest, pieces int64) bool {
	reply, err := api.ReadShelf.Do(ctx, s.Client, host, req)
	if err != nil {
		return false
	}
	defer reply.Close()
	lengths := make([]uint32, pieces)
	return binary.Read(reply, binary.BigEndian, new(api.Load)) == nil && binary.Read(reply, binary.BigEndian, lengths) == nil && slices.Max(lengths) == 0
}
