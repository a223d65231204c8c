package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Packing lists follow the shelves, in two steps. An inventory records in the catalog
// what a host says that it keeps beyond the lists, and from then on no keeper denies
// those files. Once k shelves are recorded to keep one, they are challenged for it,
// and it joins its group's list (extend.go). grow.go has the rule, and rescue.go that for a file which
// its group cannot repair.

var (
	growTask   = &task.Kind{Name: "add to a packing list", Limit: 32}
	expireTask = &task.Kind{Name: "forget the unlisted files of hosts that have left", Limit: 1}
)

const (
	// maxExtras bounds the places that one inventory holds in memory, to 4 MB.
	maxExtras = 8 * group.MaxFiles
	// maxOverflowed is how many groups one inventory may have all the shelves of asked,
	// on its host's word alone, because there was no room to record that word.
	maxOverflowed = 8
)

// comparison is one host's shelves, set beside the packing lists.
type comparison struct {
	mu       sync.Mutex
	extras   []extras           // of the shelves that keep more than their lists
	places   int                // in all of those
	unread   []catalog.Unlisted // what is recorded of the shelves that could not be compared
	err      error              // why the first of those could not
	missed   []group.ShelfID    // the shelves that their host could not show, or bring back from the trash
	oldest   uint64             // the lowest generation of any shelf's label
	growing  bool               // some places should join a list, and may not have yet
	onRecord bool               // the catalog had room for all that is still unlisted
}

func newComparison() *comparison { return &comparison{oldest: math.MaxUint64} }

// isWhole reports whether the catalog now knows of all that the host keeps.
func (c *comparison) isWhole() bool { return c.onRecord && len(c.missed) == 0 }

// compareWithLists adds some of a host's shelves to a comparison. A shelf that cannot be
// compared holds up no other.
func (s *Service) compareWithLists(ctx context.Context, c *comparison, h catalog.Host, holdings []api.Holding) {
	if s.isIgnored(h) {
		return
	}
	for _, held := range withoutTrash(holdings) {
		c.oldest = min(c.oldest, held.Generation)
	}
	err := task.EachOf(holdings, ShelvesAtOnce, func(held api.Holding) error { return s.compare(ctx, c, h, held) })
	c.err = cmp.Or(c.err, err)
}

// isIgnored reports whether a host is banned, and its word on unlisted files no longer counts.
func (s *Service) isIgnored(h catalog.Host) bool { return h.Standing == api.Banned && s.givenUp(h) }

// recordComparison records what all of a host's shelves keep beyond the lists, and starts to list those files.
func (s *Service) recordComparison(ctx context.Context, c *comparison, h catalog.Host) error {
	if s.isIgnored(h) {
		c.onRecord = true
		return nil
	}
	all, err := s.recordExtras(ctx, h, c)
	if err == nil && !all {
		// Whether a file is listed must not depend on room that strangers can fill.
		slices.SortFunc(c.extras, func(a, b extras) int { return cmp.Compare(len(b.Kept), len(a.Kept)) })
		fullest := c.extras[:min(len(c.extras), maxOverflowed)]
		err = task.EachOf(fullest, maxOverflowed, func(shelf extras) error { return s.grow(ctx, shelf) })
		if err == nil {
			all, err = s.recordExtras(ctx, h, c)
		}
	}
	if c.onRecord = all; err == nil {
		err = s.recordUnreadTrash(ctx, h, c)
	}
	for _, shelf := range c.extras {
		if s.mayGrow(shelf) {
			// Apart from the inventory, or a host that stalls would hold up its whole group's.
			s.Tasks.Start(growTask, shelf.Shown.Label.Shelf.Group, func(ctx context.Context) error { return s.grow(ctx, shelf) })
			c.growing = true
		}
	}
	return errors.Join(c.err, err)
}

// compare adds one shelf to a comparison. Most have their seat and their group's list,
// keep nothing else, and need not be described.
func (s *Service) compare(ctx context.Context, c *comparison, h catalog.Host, held api.Holding) (err error) {
	rec, known := s.Catalog.Group(held.Shelf.Group)
	if held.Trashed && !s.mayHaveMore(h, held.Shelf) || !held.Trashed && !known && !held.Void {
		return nil
	}
	if held.Trashed && known && hasListOf(rec, held) {
		return nil // A shelf in the trash offers no slots but those of its list.
	}
	var shelf extras
	seated := known && held.Shelf.Index >= 0 && rec.IndexOf(h.Num) == held.Shelf.Index
	owned := known && s.isOwned(rec)
	if owned && !seated {
		return nil
	}
	keepsOnlyList := seated && held.Sealed && held.List == rec.Contents.List && held.Unlisted == 0 && !held.HidesFiles
	if !keepsOnlyList {
		if shelf, err = s.extrasOf(ctx, h, held.Shelf); hasNoShelf(err) {
			return nil
		} else if owned && shelf.Shown.Sealed { // by another catalog, so it takes no more stores
			err = s.Catalog.Seal(ctx, rec.ID)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.places+len(shelf.Kept) > maxExtras {
		err = errors.New("the host keeps too many unlisted files for one inventory")
	}
	if err != nil || shelf.Shown.Unreadable && len(shelf.Kept) == 0 {
		ofAnother := func(u catalog.Unlisted) bool { return u.Host != h.Num || u.Shelf != held.Shelf }
		c.unread = append(c.unread, slices.DeleteFunc(s.Catalog.UnlistedIn(held.Shelf.Group), ofAnother)...)
	}
	if err != nil {
		if held.Trashed {
			s.noteMissed(c, held.Shelf)
		}
		if _, refused := errors.AsType[*rpc.Error](err); refused && held.Trashed {
			return nil // Otherwise one bad file in the trash would fail every inventory.
		}
		return fmt.Errorf("shelf %v: %w", held.Shelf, err)
	}
	if shelf.Shown.Unreadable {
		s.noteUnreadable(c, h, held)
	}
	if c.places += len(shelf.Kept); len(shelf.Kept) > 0 {
		c.extras = append(c.extras, shelf)
	}
	return nil
}

// isOwned reports whether a group is open, and the keeper that opened it may still commit to it.
func (s *Service) isOwned(rec *group.Record) bool {
	return rec.Stage == group.Open && !groups.Orphaned(rec, s.Catalog.Keepers())
}

// extrasOf asks a host what one shelf keeps beyond its group's list. The shelf may have another
// code than the group's record, and be the true one: a stolen key's label may have been shown first.
// If its label's signer has been revoked, the group may have no record.
func (s *Service) extrasOf(ctx context.Context, h catalog.Host, id group.ShelfID) (extras, error) {
	d, err := s.groups.Describe(ctx, h.Peer, id)
	if errors.Is(err, groups.ErrRevoked) {
		list, _ := s.Catalog.Places(id.Group)
		return extras{Host: h.Num, Shown: seats.Shown{Label: d.Label, Unreadable: d.Unreadable}, Kept: s.beyond(id.Group, list, d.Kept()), Revoked: true}, nil
	} else if rpc.CodeOf(err) == rpc.NotFound {
		return s.extrasInTrash(ctx, h, id)
	} else if err != nil {
		return extras{}, err
	}
	s.learnList(ctx, d)
	list, listed := s.Catalog.Places(id.Group)
	if !listed {
		return extras{}, node.ErrNoList
	}
	// A host may have thousands of shelves, so nothing here refers to a whole list.
	shelf := extras{Host: h.Num, Shown: d, Kept: s.beyond(id.Group, list, d.Kept())}
	shelf.Forgotten = s.isForgotten(d.Label, shelf.Kept)
	// After the word, k hosts could so have honest ones lose their seats. But an empty group has none to lose.
	if !s.Catalog.Generation().HasWord() || len(list) == 0 {
		shelf.Recovered = s.mayHaveForgotten(d.Label)
	}
	if d.ListStands() && !s.isStruck(id.Group) {
		shelf.Signed = s.beyond(id.Group, list, d.Places)
	}
	shelf.Shown.Places, shelf.Shown.Unlisted = nil, nil
	return shelf, nil
}

// beyond returns those of a shelf's places that its group neither lists nor has ended. The list must have been read first, since an end empties it.
func (s *Service) beyond(id group.ID, list, places group.List) group.List {
	return s.Catalog.WithoutEnded(id, places.Without(list))
}

// mayHaveForgotten reports whether the catalog may once have listed more of a shelf's files than it does.
// A list can grow in any generation after that of the shelf's label. To strike files out is to forget them on purpose.
func (s *Service) mayHaveForgotten(label group.Label) bool {
	return s.Catalog.Generation().ForgotSince(label.Mark) || s.isStruck(label.Shelf.Group)
}

func (s *Service) isStruck(id group.ID) bool {
	rec, known := s.Catalog.Group(id)
	return known && rec.Struck
}

// isForgotten reports whether some unlisted slots of a shelf may be from lost history. A move or a repair
// in place gives the same slots a new label, so it also goes by what is recorded of them.
func (s *Service) isForgotten(label group.Label, places group.List) bool {
	return s.mayHaveForgotten(label) || slices.ContainsFunc(s.Catalog.UnlistedIn(label.Shelf.Group), func(u catalog.Unlisted) bool {
		return u.Forgotten && slices.ContainsFunc(places, u.Places.Has)
	})
}

// recordExtras reports whether the catalog had room for all that is still unlisted.
func (s *Service) recordExtras(ctx context.Context, h catalog.Host, c *comparison) (all bool, err error) {
	unlisted := slices.Clone(c.unread)
	for _, shelf := range c.extras {
		label := shelf.Shown.Label
		list, _ := s.Catalog.Places(label.Shelf.Group)
		places := s.beyond(label.Shelf.Group, list, shelf.Kept)
		unlisted = append(unlisted, catalog.Unlisted{Shelf: label.Shelf, Host: h.Num, Places: places, Forgotten: s.isForgotten(label, places)})
	}
	// What may have been acknowledged goes first, in case not all of it fits.
	slices.SortFunc(unlisted, func(a, b catalog.Unlisted) int {
		if a.Forgotten == b.Forgotten {
			return a.Shelf.Compare(b.Shelf)
		} else if a.Forgotten {
			return -1
		}
		return 1
	})
	return s.Catalog.SetUnlisted(ctx, h.Num, unlisted)
}

// unlistedDays is how long the unlisted files of a host that is gone or banned stay on record.
const unlistedDays = 7

// givenUp reports whether what a host has said of unlisted files no longer counts. A wrong clock can make a
// host seem long gone, so this keeper must also have known it to be gone for a day.
func (s *Service) givenUp(h catalog.Host) bool {
	retired := h.Standing == api.Gone || h.Standing == api.Banned
	return s.Self.Trust().Revoked(h.Peer.ID) ||
		retired && s.KnownFor(h.SinceMS) > s.Deadline.Day() && time.Since(time.UnixMilli(h.SinceMS)) > unlistedDays*s.Deadline.Day()
}

// expireUnlisted forgets the unlisted files of those of our hosts that no inventory will reach again.
func (s *Service) expireUnlisted(ctx context.Context) error {
	v := s.View()
	for _, num := range s.Catalog.UnlistedHosts() {
		if h, ok := s.Catalog.Host(num); ok && v.Host(num).Keeper == v.Self && s.givenUp(h) {
			if _, err := s.Catalog.SetUnlisted(ctx, num, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepExpiring runs [Service.expireUnlisted] once in a grace.
func (s *Service) keepExpiring() {
	s.Tasks.Start(expireTask, nil, func(ctx context.Context) error {
		defer pause.For(ctx, s.Deadline.Grace())
		return s.expireUnlisted(ctx)
	})
}
