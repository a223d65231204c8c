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

// isUnseen reports whether a host has yet to show a shelf in its trash to this generation.
func (s *Service) isUnseen(h catalog.Host, shelf group.ShelfID) bool {
	return !s.View().HasShown(h.Num) || s.isUnread(h, shelf)
}

// isUnread goes by the latest record, since another inventory may have ended meanwhile.
func (s *Service) isUnread(h catalog.Host, shelf group.ShelfID) bool {
	h, _ = s.Catalog.Host(h.Num)
	return h.HasUnread(shelf)
}

// noteMissed notes a shelf in the trash whose files are unknown, if the catalog may have forgotten any. Callers that run at once hold c.mu.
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
	served, unanswered := s.ReadSpare(ctx, id.Group, api.Source{Index: id.Index, Peer: h.Peer}, d.Places.Without(list))
	if len(unanswered) > 0 {
		return extras{}, errors.New("the host did not answer a read of its trash")
	}
	shelf.Kept, shelf.Forgotten, shelf.Recovered = served, s.isForgotten(d.Label, served), len(list) == 0
	if d.ListStands() && !s.isStruck(id.Group) {
		shelf.Signed = served
	}
	return shelf, nil
}

// ReadSpare returns the files of which a shelf serves a stripe, and those for which it gave no answer.
func (s *Service) ReadSpare(ctx context.Context, id group.ID, source api.Source, files group.List) (served, unanswered group.List) {
	var mu sync.Mutex
	_ = task.EachOf(files, ShelvesAtOnce, func(p group.Place) error {
		finding := s.gatherer.Probe(ctx, api.ReadProbeRequest{Source: source, Group: id, Place: p, Within: s.Deadline.CallTimeout()})
		mu.Lock()
		defer mu.Unlock()
		if finding == api.Unreachable {
			unanswered = append(unanswered, p)
		} else if finding < api.Withheld {
			served = append(served, p)
		}
		return nil
	})
	slices.SortFunc(served, group.ByOffset)
	slices.SortFunc(unanswered, group.ByOffset)
	return served, unanswered
}
