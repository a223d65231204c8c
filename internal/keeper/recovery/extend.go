package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// mayGrow reports whether a shelf's list would grow, or files be rescued from it, if the hosts in reach were to
// prove what they are recorded to keep.
func (s *Service) mayGrow(shelf extras) bool {
	v, id, shelves := s.View(), shelf.Shown.Label.Shelf.Group, []extras{shelf}
	for _, u := range s.Catalog.UnlistedIn(id) {
		if v.Host(u.Host).Status.Standing != api.Silent {
			shelves = append(shelves, extras{Host: u.Host, Shown: seats.Shown{Label: group.Label{Shelf: u.Shelf}}, Kept: u.Places, Forgotten: u.Forgotten})
		}
	}
	rec, known := s.Catalog.Group(id)
	list, listed := s.Catalog.Places(id)
	if !known || !listed || shelf.Revoked {
		return false
	}
	for i := range shelves { // The records may be older than the list.
		shelves[i].Kept = s.beyond(id, list, shelves[i].Kept)
	}
	return len(candidatesFor(rec, list, shelves, rec.Code.K, s.farthestEnd())) > 0 || len(s.dueForRescue(rec, shelves)) > 0
}

// farthestEnd is beyond the last slot of any group that has several files. A group
// takes a file while it is not full, if that file is under half of a full shelf.
func (s *Service) farthestEnd() int64 { return 2 * max(placement.MaxShelf, s.Settings.ShelfSize) }

// IsBeyondAnyShelf reports whether no store could have been given a place. No proof lists a file there.
func (s *Service) IsBeyondAnyShelf(p group.Place) bool { return !isWithin(p, s.farthestEnd()) }

// grow has the shelves of one shelf's group prove what they keep beyond its list, and
// lists or rescues what it can. A failure counts against no host: none was held to these slots.
func (s *Service) grow(ctx context.Context, first extras) error {
	id := first.Shown.Label.Shelf.Group
	rec, known := s.Catalog.Group(id)
	list, listed := s.Catalog.Places(id)
	if first.Revoked {
		return nil
	} else if !known || !listed {
		return node.ErrNoList
	} else if s.isOwned(rec) {
		return nil // To list a file seals its group, which would break the stores under way. The owner seals it instead.
	}
	v := s.View()
	needed := shelvesNeeded(rec.Code, s.RepairsWait(v))
	shelves := s.describeGroup(ctx, v, rec, first)

	// A shelf of another code has no seat here. A removed keeper's key could label k hosts of its
	// own, and add junk to any group. The files of such shelves can only be rescued.
	belonging := func() []extras {
		return slices.DeleteFunc(slices.Clone(shelves), func(s extras) bool {
			return s.Shown.Label.Code != rec.Code || s.Shown.SignerRemoved && len(list) > 0 && rec.IndexOf(s.Host) < 0
		})
	}

	candidates, rescuing := map[group.Place]bool{}, s.dueForRescue(rec, shelves)
	maps.Copy(candidates, rescuing)
	for _, p := range candidatesFor(rec, list, belonging(), needed, s.farthestEnd()) {
		candidates[p] = true
	}
	proving, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
	defer cancel()
	s.keepProved(proving, shelves, candidates)

	extend := func(rec *group.Record, list group.List) group.List {
		return growList(rec, list, belonging(), s.farthestEnd(), time.Now().UnixMilli())
	}
	if len(rescuing) > 0 { // First, since no inventory looks at a partial file again once it is listed.
		trial := rec.Clone()
		staying := slices.DeleteFunc(extend(trial, list), func(p group.Place) bool { return trial.IsPartial(p.Offset) })
		if err := s.rescue(ctx, id, shelves, staying); err != nil {
			return err
		}
	}
	var before *group.Record // A holder may have got its seat back since rec was read, and gets holes like any that was not heard.
	added, err := s.Catalog.Extend(ctx, id, func(rec *group.Record, list group.List) group.List {
		before = rec.Clone()
		return extend(rec, list)
	})
	if err == nil && len(added) > 0 {
		for _, shelf := range shelves {
			if len(shelf.Unanswered) > 0 { // or its first challenge for them could be a period away
				s.members.MonitorOf(shelf.Host).ProveSoon()
			}
		}
		s.askUnheard(before, shelves, added)
		s.Log.Info("listed files that the shelves keep", "group", id, "files", len(added))
		s.RepairDue.Raise()
	}
	return err
}

// describeGroup returns first, and then what the group's shelves on other hosts in reach keep beyond its list.
func (s *Service) describeGroup(ctx context.Context, v *view.View, rec *group.Record, first extras) []extras {
	shelves := []extras{first}
	var mu sync.Mutex
	others := slices.DeleteFunc(s.shelvesOf(rec, first.Recovered), func(other hostShelf) bool {
		return other.host == first.Host || !s.mayAnswer(v.Host(other.host))
	})
	task.Each(len(others), func(i int) {
		if h, ok := s.Catalog.Host(others[i].host); ok && h.Standing != api.Banned {
			if shelf, err := s.extrasOf(ctx, h, group.ShelfID{Group: rec.ID, Index: others[i].index}); err == nil && !shelf.Revoked {
				mu.Lock()
				defer mu.Unlock()
				shelves = append(shelves, shelf)
			}
		}
	})
	return shelves
}

// keepProved cuts what each shelf keeps down to the candidates that it proves. A shelf in the trash
// gives no proofs, so it is left with all of its candidates.
func (s *Service) keepProved(ctx context.Context, shelves []extras, candidates map[group.Place]bool) {
	task.Each(len(shelves), func(i int) {
		shelf := &shelves[i]
		h, _ := s.Catalog.Host(shelf.Host)
		asked := slices.DeleteFunc(slices.Clone(shelf.Kept), func(p group.Place) bool { return !candidates[p] })
		if shelf.Kept = asked; !shelf.Trashed {
			shelf.Kept, shelf.Unanswered = s.Challenger.Passed(ctx, s.Client, challenge.NewQuestion(h.Peer, shelf.Shown.Label.Shelf, asked))
		}
	})
}

// mayAnswer reports whether a host is worth waiting for. A holder that is not asked is taken to lack the files that
// join its list. A slow one is silent between its answers, and a revoked one is not pinged.
func (s *Service) mayAnswer(h *view.Host) bool {
	return h.Status.Standing != api.Silent || h.Status.OnlySlow || s.Self.Trust().Revoked(h.Record.Peer.ID)
}

// hostShelf is a shelf of some group, on a host.
type hostShelf struct {
	index int
	host  group.HostNum
}

// shelvesOf returns every shelf of a group that the catalog knows of, with a seat or without.
// Only spares tell of those on revoked hosts, which may have files that were struck out while they were off, or are being recovered.
func (s *Service) shelvesOf(rec *group.Record, recovered bool) (shelves []hostShelf) {
	for index := range rec.Seats {
		for _, num := range seats.Holders(rec, index) {
			if num != group.Vacant {
				shelves = append(shelves, hostShelf{index, num})
			}
		}
	}
	for _, u := range s.Catalog.UnlistedIn(rec.ID) {
		shelves = with(shelves, hostShelf{u.Shelf.Index, u.Host})
	}
	for _, spare := range s.Catalog.SparesIn(rec.ID) {
		if h, _ := s.Catalog.Host(spare.Host); rec.Struck || recovered && s.Self.Trust().Revoked(h.Peer.ID) {
			shelves = with(shelves, hostShelf{spare.Index, spare.Host})
		}
	}
	return shelves
}
