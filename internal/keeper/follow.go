package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Packing lists follow the shelves, in two steps. An inventory records in the catalog
// what a host says that it keeps beyond the lists, and from then on no keeper denies
// those files. Once k shelves are recorded to keep one, they are challenged for it,
// and it joins its group's list. [repair.Grow] has the rule.

var (
	growChore   = &chore{"add to a packing list", 32}
	expireChore = &chore{"forget the unlisted files of hosts that have left", 1}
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
	mu      sync.Mutex
	extras  []repair.Extras    // of the shelves that keep more than their lists
	places  int                // in all of those
	unread  []catalog.Unlisted // what is recorded of the shelves that could not be compared
	shelves []wire.Holding     // all that it named
	growing bool               // some places should join a list, and may not have yet
}

// followShelves records what a host's shelves keep beyond the lists, and starts to
// list what can be. A shelf that cannot be compared holds up no other.
func (k *Keeper) followShelves(ctx context.Context, h catalog.Host, holdings []wire.Holding) (*comparison, error) {
	c := &comparison{}
	if h.Standing == wire.Banned && k.givenUp(h) {
		return c, nil
	}
	c.shelves = holdings
	unread := eachOf(holdings, shelvesAtOnce, func(held wire.Holding) error { return k.compare(ctx, c, h, held) })
	all, err := k.recordExtras(ctx, h, c)
	if err == nil && !all {
		// Whether a file is listed must not depend on room that strangers can fill.
		slices.SortFunc(c.extras, func(a, b repair.Extras) int { return cmp.Compare(len(b.Kept), len(a.Kept)) })
		err = eachOf(c.extras[:min(len(c.extras), maxOverflowed)], maxOverflowed, func(shelf repair.Extras) error { return k.grow(ctx, shelf) })
		if err == nil {
			_, err = k.recordExtras(ctx, h, c)
		}
	}
	for _, shelf := range c.extras {
		if k.mayGrow(shelf) {
			// Apart from the inventory, or a host that stalls would hold up its whole group's.
			k.do(growChore, shelf.Shown.Label.Shelf.Group, func(ctx context.Context) error { return k.grow(ctx, shelf) })
			c.growing = true
		}
	}
	return c, errors.Join(unread, err)
}

// compare adds one shelf to a comparison. Most have their seat and their group's list,
// keep nothing else, and need not be described.
func (k *Keeper) compare(ctx context.Context, c *comparison, h catalog.Host, held wire.Holding) (err error) {
	rec, known := k.catalog.Group(held.Shelf.Group)
	if !known {
		return nil
	}
	var shelf repair.Extras
	seated := held.Shelf.Index >= 0 && rec.IndexOf(h.Num) == held.Shelf.Index
	owned := rec.Stage == group.Open && !orphaned(rec, k.catalog.Keepers()) // so the catalog has lost none of its commits
	switch {
	case owned && !seated:
		return nil
	case owned && !held.Sealed:
	case seated && held.Sealed && held.List == rec.Contents.List && held.Unlisted == 0:
	default:
		if shelf, err = k.extrasOf(ctx, h, held.Shelf); errors.Is(err, errUnsound) || wire.CodeOf(err) == wire.NotFound {
			return nil
		} else if owned && shelf.Shown.Sealed { // by another catalog, so it takes no more stores
			err = k.catalog.Seal(ctx, rec.ID)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.places+len(shelf.Kept) > maxExtras {
		err = errors.New("it keeps too many unlisted files for one inventory")
	}
	if err != nil {
		c.unread = append(c.unread, slices.DeleteFunc(k.catalog.UnlistedIn(rec.ID), func(u catalog.Unlisted) bool { return u.Host != h.Num || u.Shelf != held.Shelf })...)
		return fmt.Errorf("shelf %v: %w", held.Shelf, err)
	}
	if c.places += len(shelf.Kept); len(shelf.Kept) > 0 {
		c.extras = append(c.extras, shelf)
	}
	return nil
}

// extrasOf asks a host what one shelf keeps beyond its group's list.
func (k *Keeper) extrasOf(ctx context.Context, h catalog.Host, id group.ShelfID) (repair.Extras, error) {
	d, err := k.describe(ctx, h.Peer, id)
	if err != nil {
		return repair.Extras{}, err
	}
	// This shelf may be the last with the list, and have no seat.
	if k.catalog.Lacks(id.Group) && k.catalog.AddList(id.Group, d.Places) != nil {
		k.fetchList(ctx, id.Group)
	}
	rec, known := k.catalog.Group(id.Group)
	list, listed := k.catalog.Places(id.Group)
	if !known || !listed {
		return repair.Extras{}, errNoList
	} else if id.Index < 0 || id.Index >= rec.Code.N {
		return repair.Extras{}, errUnsound
	}
	// A host may have thousands of shelves, so nothing here refers to a whole list.
	shelf := repair.Extras{Host: h.Num, Shown: d, Kept: d.Kept().Without(list)}
	if g := k.catalog.Generation(); !g.Wait.Over {
		shelf.Recovered = forgotten(g, d.Label.Mark)
	}
	if d.Sealed && !d.SealerRemoved {
		shelf.Signed = d.Places.Without(list)
	}
	shelf.Shown.Places, shelf.Shown.Unlisted = nil, nil
	return shelf, nil
}

// recordExtras reports whether the catalog had room for all that is still unlisted.
func (k *Keeper) recordExtras(ctx context.Context, h catalog.Host, c *comparison) (all bool, err error) {
	generation, unlisted := k.catalog.Generation(), slices.Clone(c.unread)
	for _, shelf := range c.extras {
		label := shelf.Shown.Label
		list, _ := k.catalog.Places(label.Shelf.Group)
		unlisted = append(unlisted, catalog.Unlisted{Shelf: label.Shelf, Host: h.Num, Places: shelf.Kept.Without(list), Forgotten: forgotten(generation, label.Mark)})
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
	return k.catalog.SetUnlisted(ctx, h.Num, unlisted)
}

// mayGrow reports whether a shelf's list would grow, if the hosts in reach were to
// prove what they are recorded to keep.
func (k *Keeper) mayGrow(shelf repair.Extras) bool {
	v, id, shelves := k.view.Load(), shelf.Shown.Label.Shelf.Group, []repair.Extras{shelf}
	for _, u := range k.catalog.UnlistedIn(id) {
		if v.Host(u.Host).Pulse.Standing != wire.Silent {
			shelves = append(shelves, repair.Extras{Host: u.Host, Shown: repair.Shown{Label: group.Label{Shelf: u.Shelf}}, Kept: u.Places})
		}
	}
	rec, known := k.catalog.Group(id)
	list, listed := k.catalog.Places(id)
	return known && listed && len(repair.Candidates(rec, list, shelves, k.farthestEnd())) > 0
}

// farthestEnd is beyond the last slot of any group that has several files. A group
// takes a file while it is not full, if that file is under half of a full shelf.
func (k *Keeper) farthestEnd() int64 { return 2 * max(placement.MaxShelf, k.cfg.Settings.ShelfSize) }

// grow has the shelves of one shelf's group prove what they keep beyond its list, and
// lists what it can. A failure counts against no host: none was held to these slots.
func (k *Keeper) grow(ctx context.Context, first repair.Extras) error {
	id := first.Shown.Label.Shelf.Group
	rec, known := k.catalog.Group(id)
	list, listed := k.catalog.Places(id)
	if !known || !listed {
		return errNoList
	}
	v, shelves := k.view.Load(), []repair.Extras{first}
	var mu sync.Mutex
	others := slices.DeleteFunc(k.shelvesOf(rec), func(s hostShelf) bool { return s.host == first.Host || v.Host(s.host).Pulse.Standing == wire.Silent })
	each(len(others), func(i int) {
		if h, ok := k.catalog.Host(others[i].host); ok && h.Standing != wire.Banned {
			if shelf, err := k.extrasOf(ctx, h, group.ShelfID{Group: id, Index: others[i].index}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				shelves = append(shelves, shelf)
			}
		}
	})

	// A removed keeper's key could label k hosts of its own, and add junk to any group.
	shelves = slices.DeleteFunc(shelves, func(s repair.Extras) bool { return s.Shown.SignerRemoved && len(list) > 0 && rec.IndexOf(s.Host) < 0 })

	candidates := map[group.Place]bool{}
	for _, p := range repair.Candidates(rec, list, shelves, k.farthestEnd()) {
		candidates[p] = true
	}
	proving, cancel := context.WithTimeout(ctx, k.deadline.Grace())
	defer cancel()
	each(len(shelves), func(i int) {
		shelf := &shelves[i]
		h, _ := k.catalog.Host(shelf.Host)
		asked := slices.DeleteFunc(slices.Clone(shelf.Kept), func(p group.Place) bool { return !candidates[p] })
		shelf.Kept, shelf.Unanswered = k.examiner.Passed(proving, k.client, examine.NewQuestion(h.Peer, shelf.Shown.Label.Shelf, asked))
	})

	added, err := k.catalog.Extend(ctx, id, func(rec *group.Record, list group.List) group.List {
		return repair.Grow(rec, list, shelves, k.farthestEnd(), time.Now().UnixMilli())
	})
	if err == nil && len(added) > 0 {
		for _, shelf := range shelves {
			if len(shelf.Unanswered) > 0 { // or its first challenge for them could be a period away
				k.withWatch(shelf.Host, nil, func(h *host, _ judge.Time) { h.watch.dossier.Hurry() })
			}
		}
		k.log.Info("listed files that the shelves keep", "group", id, "files", len(added))
		k.mover.wake()
	}
	return err
}

// hostShelf is a shelf of some group, on a host.
type hostShelf struct {
	index int
	host  group.HostNum
}

// shelvesOf returns every shelf of a group that the catalog knows of, with a seat or without.
func (k *Keeper) shelvesOf(rec *group.Record) (shelves []hostShelf) {
	for index := range rec.Seats {
		for _, num := range repair.Holders(rec, index) {
			if num != group.Vacant {
				shelves = append(shelves, hostShelf{index, num})
			}
		}
	}
	for _, u := range k.catalog.UnlistedIn(rec.ID) {
		if s := (hostShelf{u.Shelf.Index, u.Host}); !slices.Contains(shelves, s) {
			shelves = append(shelves, s)
		}
	}
	return shelves
}

// unlistedDays is how long the word of a host that is gone or banned stays on record.
const unlistedDays = 7

// givenUp reports whether what a host has said of unlisted files no longer counts.
func (k *Keeper) givenUp(h catalog.Host) bool {
	retired := h.Standing == wire.Gone || h.Standing == wire.Banned
	return k.cfg.Self.Trust().Revoked(h.Peer.ID) || retired && time.Since(time.UnixMilli(h.SinceMS)) > unlistedDays*k.deadline.Day()
}

// expireUnlisted takes back the word of those of our hosts that no inventory will reach again.
func (k *Keeper) expireUnlisted(ctx context.Context) error {
	v := k.view.Load()
	for _, num := range k.catalog.UnlistedHosts() {
		if h, ok := k.catalog.Host(num); ok && v.Host(num).Keeper == v.Self && k.givenUp(h) {
			if _, err := k.catalog.SetUnlisted(ctx, num, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepExpiring runs [Keeper.expireUnlisted] once in a grace.
func (k *Keeper) keepExpiring() {
	k.do(expireChore, nil, func(ctx context.Context) error {
		defer pause.For(ctx, k.deadline.Grace())
		return k.expireUnlisted(ctx)
	})
}
