package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// A shelf in the trash may have the last slots of a file that its group's list has lost, to a backup or to the
// admin's strike. So it is compared with the list like any other shelf. But it answers no challenge, and takes no seat.

// mayHaveMore reports whether a shelf in a host's trash may have files that its group does not list. A
// list loses files only in a new generation or by a strike, so most trash is compared once in a generation.
func (s *Service) mayHaveMore(h catalog.Host, shelf group.ShelfID) bool {
	_, known := s.Catalog.Group(shelf.Group)
	return !known || s.isUnseen(h, shelf) || s.isStruck(shelf.Group) || s.Catalog.KeepsUnprotected(h.Num, shelf)
}

// isUnseen reports whether a host has yet to show a shelf to this generation.
func (s *Service) isUnseen(h catalog.Host, shelf group.ShelfID) bool {
	return !s.View().HasShown(h.Num) || s.isUnread(h, shelf)
}

// isUnread goes by the latest record, since another inventory may have ended meanwhile.
func (s *Service) isUnread(h catalog.Host, shelf group.ShelfID) bool {
	h, _ = s.Catalog.Host(h.Num)
	return h.HasUnread(shelf)
}

// noteUnreadable notes a shelf that its host cannot read in full, unless this generation has already seen its files.
func (s *Service) noteUnreadable(c *comparison, h catalog.Host, held api.Holding) {
	if held.Trashed || s.isUnseen(h, held.Shelf) {
		s.noteMissed(c, held.Shelf)
	}
}

// noteMissed notes a shelf whose files are unknown, if the catalog may have forgotten any. Callers that run at once hold c.mu.
func (s *Service) noteMissed(c *comparison, shelf group.ShelfID) {
	if s.Catalog.Generation().BehindMS != 0 || s.isStruck(shelf.Group) {
		c.missed = with(c.missed, shelf)
		slices.SortFunc(c.missed, group.ShelfID.Compare)
		c.missed = c.missed[:min(len(c.missed), catalog.MaxUnreadTrash)]
	}
}

// recordUnreadTrash saves what an inventory has missed, for every keeper to go by. What an
// earlier one missed stays on record until all that it keeps has found room there.
func (s *Service) recordUnreadTrash(ctx context.Context, h catalog.Host, c *comparison) error {
	h, _ = s.Catalog.Host(h.Num)
	if !c.onRecord {
		for _, shelf := range h.UnreadTrash {
			s.noteMissed(c, shelf)
		}
	}
	if slices.Equal(h.UnreadTrash, c.missed) {
		return nil
	}
	_, err := s.Catalog.UpdateHost(ctx, h.Num, func(h *catalog.Host) error { h.UnreadTrash = c.missed; return nil })
	return err
}

// extrasInTrash is [Service.extrasOf] for a shelf in the trash. It counts only the files that the shelf serves, since its list
// may name junk. Unless the catalog may have forgotten some, it also takes a current keeper's list, or slots that were purged would count.
func (s *Service) extrasInTrash(ctx context.Context, h catalog.Host, id group.ShelfID) (extras, error) {
	d, err := s.groups.DescribeTrashed(ctx, h.Peer, id)
	_, known := s.Catalog.Group(id.Group)
	list, listed := s.Catalog.Places(id.Group)
	shelf := extras{Host: h.Num, Shown: seats.Shown{Label: d.Label, SignerRemoved: d.SignerRemoved}, Trashed: true, Revoked: errors.Is(err, groups.ErrRevoked)}
	if err != nil && !shelf.Revoked {
		return shelf, err
	} else if known && !listed || !d.ListStands() && !s.mayHaveForgotten(d.Label) {
		return shelf, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
	defer cancel()
	read := s.ReadSpare(ctx, id.Group, api.Source{Index: id.Index, Peer: h.Peer}, d.Places.Without(list))
	if len(read.Unanswered) > 0 {
		return extras{}, errors.New("the host did not answer a read of its trash")
	}
	shelf.Kept, shelf.Forgotten, shelf.Recovered = read.Served, s.isForgotten(d.Label, read.Served), len(list) == 0
	shelf.Shown.Unreadable = len(read.Unreadable) > 0
	if d.ListStands() && !s.isStruck(id.Group) {
		shelf.Signed = read.Served
	}
	return shelf, nil
}

// SpareRead is what came of reading some files from a shelf. The shelf lacks those that are in none of the lists.
type SpareRead struct {
	Served     group.List
	Unanswered group.List
	Unreadable group.List // The host answered with an error, which may pass.
}

// ReadSpare reads a stripe of each of some files from a shelf.
func (s *Service) ReadSpare(ctx context.Context, id group.ID, source api.Source, files group.List) (read SpareRead) {
	var mu sync.Mutex
	_ = task.EachOf(files, ShelvesAtOnce, func(p group.Place) error {
		finding, failed := s.gatherer.ProbeStrictly(ctx, api.ReadProbeRequest{Source: source, Group: id, Place: p, Within: s.Deadline.CallTimeout()})
		mu.Lock()
		defer mu.Unlock()
		switch {
		case finding == api.Unreachable:
			read.Unanswered = append(read.Unanswered, p)
		case finding < api.Withheld:
			read.Served = append(read.Served, p)
		case finding == api.Withheld && failed:
			read.Unreadable = append(read.Unreadable, p)
		}
		return nil
	})
	for _, list := range []group.List{read.Served, read.Unanswered, read.Unreadable} {
		slices.SortFunc(list, group.ByOffset)
	}
	return read
}
