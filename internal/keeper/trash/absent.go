package trash

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A keeper's key can list files that nobody has. They count as lost for ever, fill the swarm, and can make
// their group's shelves too large to rebuild. No keeper can tell them from files that were stored and are
// truly lost, so only the admin strikes them out, and only those that are absent.
//
// A file is absent if it would lack k slots even if every host that does not answer had its own. After a lost catalog
// a seat may be vacant only because its host is away, so it then counts as one that does not answer.
// A revoked host counts only if it answers. A thief's hosts may prove junk beyond the end of any shelf, which makes the
// group too large to rebuild. But a true file lies there too if shelves were once larger. So revoked hosts' proofs
// of such a file are passed over only if the admin names it as junk.

// groupsAtOnce is how many groups are searched together. Each takes a call to every one of its shelves.
const groupsAtOnce = 8

// listAbsent searches the groups that seem to have lost a file.
func (s *Service) listAbsent(ctx context.Context, _ rpc.Caller, req api.AbsentRequest) (found api.Absent, _ error) {
	if err := s.checkComplete(ctx); err != nil {
		return found, err
	}
	var ids []group.ID
	v := s.View()
	for rec := range s.Catalog.Groups() {
		if (len(req.Groups) == 0 || slices.Contains(req.Groups, rec.ID)) && len(seats.Needs(rec, v.Holder)) > 0 {
			ids = append(ids, rec.ID)
		}
	}
	// At random, so that groups that cannot be searched do not keep the others out.
	node.Rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	searching, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	var mu sync.Mutex
	files := 0
	return found, task.EachOf(ids, groupsAtOnce, func(id group.ID) error {
		rec, list, err := s.sealedList(searching, id)
		var a absence
		if err == nil {
			a = s.absentAmong(searching, rec, seats.LostFiles(rec, list, seats.Needs(rec, v.Holder)), req.Junk)
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil || searching.Err() != nil || files+len(a.files)+len(found.Suspects)+len(a.suspects) > api.MaxPurgeSlots {
			found.Omitted++
			return nil
		} else if len(a.files) > 0 {
			found.Items, files = append(found.Items, api.Strike{Group: id, Files: a.files}), files+len(a.files)
		}
		found.Suspects = append(found.Suspects, a.suspects...)
		for _, host := range a.unheard {
			if len(found.Unheard) < api.MaxPurgeShelves && !slices.Contains(found.Unheard, host) {
				found.Unheard = append(found.Unheard, host)
			}
		}
		return nil
	})
}

func (s *Service) sealedList(ctx context.Context, id group.ID) (*group.Record, group.List, error) {
	s.groups.FetchList(ctx, id)
	if rec, known := s.Catalog.Group(id); known && rec.Stage != group.Open {
		if list, listed := s.Catalog.ListOf(rec); listed {
			return rec, list, nil
		}
	}
	return nil, nil, node.ErrNoList
}

// absence is what a group's shelves have shown of some of its files.
type absence struct {
	files    group.List       // those that are absent
	unheard  []identity.ID    // hosts whose silence is all that saves another
	suspects []slot.ContentID // see [api.Absent.Suspects]
}

// absentAmong asks every shelf that the catalog knows of about some of a group's files.
func (s *Service) absentAmong(ctx context.Context, rec *group.Record, files group.List, junk []slot.ContentID) (a absence) {
	if len(files) == 0 {
		return a
	}
	v := s.View()
	sources, spares := s.groups.Sources(v, rec, groups.Reach{Fresh: true, Spares: true}), s.Catalog.SparesIn(rec.ID)
	held, unanswered := make([]group.List, len(sources)), make([]group.List, len(sources))
	revoked := make([]bool, len(sources))
	task.Each(len(sources), func(i int) {
		asking, cancel := context.WithTimeout(ctx, s.Deadline.ShortCallTimeout())
		defer cancel()
		source := sources[i]
		q := challenge.NewQuestion(source.Peer, group.ShelfID{Group: rec.ID, Index: source.Index}, files)
		q.Strict = true
		held[i], unanswered[i] = s.Challenger.Passed(asking, s.Client, q)
		host, _ := s.Catalog.HostByID(source.Peer.ID)
		if len(held[i])+len(unanswered[i]) == 0 && spares.StateOf(source.Index, host.Num).IsSpare() {
			read := s.recovery.ReadSpare(asking, rec.ID, source, files) // Nothing in the trash is proved.
			held[i], unanswered[i] = read.Served, slices.SortedFunc(slices.Values(slices.Concat(read.Unanswered, read.Unreadable)), group.ByOffset)
		}
		if revoked[i] = s.Self.Trust().Revoked(source.Peer.ID); revoked[i] {
			unanswered[i] = nil // Otherwise a thief's hosts could keep its junk listed by leaving.
		}
	})
	forgotten := v.Forgotten(s.Self.Trust())
	for _, p := range files {
		var exist, mayExist, unrevoked group.Indexes
		var silent []identity.ID
		for index, seat := range rec.Seats {
			if seat.Host == group.Vacant && len(forgotten) > 0 {
				mayExist.Add(index)
				unrevoked.Add(index)
				silent = slices.Clip(forgotten)
			}
		}
		for i, source := range sources {
			if held[i].Has(p) {
				exist.Add(source.Index)
			} else if unanswered[i].Has(p) {
				silent = append(silent, source.Peer.ID)
			} else {
				continue
			}
			if mayExist.Add(source.Index); !revoked[i] {
				unrevoked.Add(source.Index)
			}
		}
		suspect := unrevoked.Count() < rec.Code.K && s.recovery.IsBeyondAnyShelf(p)
		if suspect && slices.Contains(junk, p.Entry.CID) {
			mayExist, suspect = unrevoked, false
		}
		switch n := mayExist.Count(); {
		case n < rec.Code.K && !s.servesOtherCopies(rec.ID, p, n):
			a.files = append(a.files, p)
		case exist.Count() < rec.Code.K:
			a.unheard = silent
		case suspect:
			a.suspects = append(a.suspects, p.Entry.CID)
		}
	}
	return a
}

// servesOtherCopies reports whether a copy that has only so many slots must stay listed. Those slots may make up k
// with those of a copy in another group, or repair may be about to fill it from a copy that is in no list.
func (s *Service) servesOtherCopies(id group.ID, p group.Place, slots int) bool {
	other := func(f catalog.Found) bool { return f.Place.Entry == p.Entry && f.Group != id }
	return slices.ContainsFunc(s.Catalog.FindUnlisted(p.Entry.CID, p.Entry.Code.K), other) ||
		slots > 0 && slices.ContainsFunc(s.Catalog.Find(p.Entry.CID), other)
}

// strike carries out the admin's order, if all of its files are still absent.
func (s *Service) strike(ctx context.Context, _ rpc.Caller, signed identity.Signed[api.Strike]) (rpc.None, error) {
	order, err := signed.Open(s.Self.Trust())
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	} else if order.Files.Validate() != nil {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "those files could not be in one packing list")
	} else if err := s.checkComplete(ctx); err != nil {
		return rpc.None{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*s.Deadline.CallTimeout())
	defer cancel()
	rec, list, err := s.sealedList(ctx, order.Group)
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	files := slices.DeleteFunc(order.Files, func(p group.Place) bool { return !list.Has(p) })
	if len(files) == 0 {
		return rpc.None{}, nil // An earlier try has done it.
	} else if absent := s.absentAmong(ctx, rec, files, order.Junk).files; len(absent) < len(files) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "the hosts may have %d of those files", len(files)-len(absent))
	} else if err := s.endNotFound(ctx); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Unavailable, "cannot record the order: %v", err)
	} else if err := s.Catalog.Strike(ctx, rec.ID, rec.Contents, files, func(rec *group.Record) { seats.Strike(rec, files) }); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Unavailable, "cannot record the order: %v", err)
	}
	s.Log.Warn("the admin has struck out files that the hosts do not have", "group", rec.ID, "files", len(files))
	s.RepairDue.Raise()
	s.sendList(ctx, rec.ID)
	return rpc.None{}, nil
}

// endNotFound has the catalog count as lost. If it does already, names that were resumed stay so, as a strike takes no head.
func (s *Service) endNotFound(ctx context.Context) error {
	if g := s.Catalog.Generation(); !g.WasLost() {
		return s.Catalog.RecordLoss(ctx, g.Number, belief.FilesStruck)
	}
	return nil
}

// sendList gives a group's shelves its new list, which only this keeper has so far. Any that miss it get it after a challenge.
func (s *Service) sendList(ctx context.Context, id group.ID) {
	if rec, known := s.Catalog.Group(id); known {
		holders := s.PeersOf(rec)
		task.Each(len(holders), func(index int) {
			if s.View().Host(rec.Seats[index].Host).Reachable() {
				_ = s.groups.SealShelf(ctx, rec, index, holders[index])
			}
		})
	}
}
