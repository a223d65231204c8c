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
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A shelf in the trash may have the last slots of a file that its group's list has lost, to a backup or to the
// admin's strike. So it is compared with the list like any other shelf. But it answers no challenge, and takes no seat.

// mayHaveMore reports whether a shelf in a host's trash may have files that its group does not list. A
// list loses files only in a new generation or by a strike, so most trash is compared once in a generation.
func (s *Service) mayHaveMore(h catalog.Host, shelf group.ShelfID) bool {
	_, known := s.Catalog.Group(shelf.Group)
	return !known || s.isUnseen(h, shelf) || s.isStruck(shelf.Group) || s.Catalog.KeepsUnprotected(h.Num, shelf)
}

// MayHaveLastSlots reports, for each of some shelves in a host's trash, whether it may have slots of a file that was acknowledged
// and that no group lists. A host can ask before its inventory is taken, so a shelf that is in doubt is compared there and then.
// One that cannot be compared in the time that the host waits stays in doubt.
func (s *Service) MayHaveLastSlots(ctx context.Context, h catalog.Host, shelves []group.ShelfID) []bool {
	may := make([]bool, len(shelves))
	var doubtful []int
	for i, shelf := range shelves {
		if _, known := s.Catalog.Group(shelf.Group); !known || h.HasUnread(shelf) || s.Catalog.KeepsUnprotected(h.Num, shelf) {
			may[i] = true
		} else if s.mayHaveLostFiles(shelf.Group) && s.mayHaveMore(h, shelf) {
			may[i], doubtful = true, append(doubtful, i)
		}
	}
	if len(doubtful) == 0 || h.Num == group.Vacant { // A host that has not joined cannot be called.
		return may
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout()/2)
	defer cancel()
	_ = task.EachOf(doubtful, ShelvesAtOnce, func(i int) error {
		if ctx.Err() != nil {
			return nil
		}
		shelf, err := s.extrasInTrash(ctx, h, shelves[i])
		_, refused := errors.AsType[*rpc.Error](err)
		switch {
		case ctx.Err() != nil: // A read that was cut short shows nothing.
		case err == nil:
			may[i] = s.leavesDoubt(h, shelf)
		case hasNoShelf(err):
			may[i] = false
		case !refused:
			cancel() // The host is out of reach.
		}
		return nil
	})
	return may
}

// leavesDoubt is [Service.MayHaveLastSlots] for a shelf that has just been compared. If it is from
// lost history and may not name all its files, they are known only once an inventory has brought it back.
func (s *Service) leavesDoubt(h catalog.Host, shelf extras) bool {
	label := shelf.Shown.Label
	return shelf.Shown.Unreadable ||
		shelf.Forgotten && slices.ContainsFunc(shelf.Kept, s.Catalog.IsListedNowhere) ||
		shelf.NoList && s.isUnseen(h, label.Shelf) && s.Catalog.Generation().Forgot(label.Mark)
}

// hasNoShelf reports whether an error shows that a host has no such shelf, or none that a keeper ordered.
func hasNoShelf(err error) bool {
	return errors.Is(err, groups.ErrUnsound) || rpc.CodeOf(err) == rpc.NotFound
}

// mayHaveLostFiles reports whether a group's list may lack files that it once had.
func (s *Service) mayHaveLostFiles(id group.ID) bool {
	return s.Catalog.Generation().WasLost() || s.isStruck(id)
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
	if s.mayHaveLostFiles(shelf.Group) {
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
	read := s.ReadSpare(ctx, id.Group, api.Source{Index: id.Index, Peer: h.Peer}, s.beyond(id.Group, list, d.Places))
	if len(read.Unanswered) > 0 {
		return extras{}, errors.New("the host did not answer a read of its trash")
	}
	shelf.Kept, shelf.Forgotten, shelf.Recovered = read.Served, s.isForgotten(d.Label, read.Served), len(list) == 0
	shelf.Shown.Unreadable, shelf.NoList = len(read.Unreadable) > 0, !d.ListStands()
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
