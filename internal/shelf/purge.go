package shelf

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/group"
)

var errOldPurge = fmt.Errorf("%w: a slot has been proved, rebuilt or purged since the purge was shown, or the host has restarted", ErrStale)

// PurgeNonce returns what a purge of some slots must quote. It is good for one purge,
// until any of those slots is challenged or rebuilt, or the host restarts. So a purge
// that is held back or repeated frees nothing that somebody has since relied on.
func (s *Shelf) PurgeNonce(slots group.List) uint64 { return s.store.nonces.issue(s.ID, slots) }

// Purge frees slots even though they are kept, which only the network's key may ask
// for. It passes over places that are in the packing list or not in the log, and is
// [ErrStale] unless the nonce is still good for them all.
func (s *Shelf) Purge(places group.List, nonce uint64) error {
	s.order.Lock()
	defer s.order.Unlock()
	return explain(s.ID, s.purge(places, nonce))
}

func (s *Shelf) purge(places group.List, nonce uint64) error {
	_, listed, err := readPlaces(s.file, s.ID)
	if err != nil {
		return err
	}
	l, err := s.log()
	if err != nil {
		return err
	}
	defer s.measure()
	places = slices.DeleteFunc(places.Without(listed), func(p group.Place) bool { return !l.places().Has(p) })
	for _, p := range places {
		if err := s.checkNotAnothers(p); err != nil {
			return err
		}
	}
	s.stopWriters(func(w *writer) bool { return slices.Contains(places, w.place) })
	if err := s.punchWith(nonce, places); err != nil {
		return err
	}
	return s.sync()
}

func (s *Shelf) punchWith(nonce uint64, places group.List) error {
	s.unproved.mu.Lock() // so that no proof begins between the check and the deed
	defer s.unproved.mu.Unlock()
	if !s.store.nonces.spend(s.ID, nonce, places) {
		return errOldPurge
	}
	for _, p := range places {
		if err := s.punch(p); err != nil {
			return err
		}
	}
	return nil
}

// purgeNonces holds at most one nonce for each shelf. They are in memory alone, since
// to forget one only has the admin look again.
type purgeNonces struct {
	mu      sync.Mutex
	byShelf map[group.ShelfID]purgeNonce
}

type purgeNonce struct {
	value   uint64  // never zero
	offsets []int64 // rising
}

func (n purgeNonce) has(offset int64) bool {
	_, found := slices.BinarySearch(n.offsets, offset)
	return found
}

func (n purgeNonce) covers(slots group.List) bool {
	return n.value != 0 && !slices.ContainsFunc(slots, func(p group.Place) bool { return !n.has(p.Offset) })
}

// issue repeats a nonce that is still good, so that an inventory voids no purge.
func (ns *purgeNonces) issue(id group.ShelfID, slots group.List) uint64 {
	if len(slots) == 0 {
		return 0
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if !ns.byShelf[id].covers(slots) {
		n := purgeNonce{value: rand.Uint64() | 1}
		for _, p := range slots {
			n.offsets = append(n.offsets, p.Offset)
		}
		ns.byShelf[id] = n
	}
	return ns.byShelf[id].value
}

func (ns *purgeNonces) spend(id group.ShelfID, value uint64, slots group.List) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n := ns.byShelf[id]; n.value != value || !n.covers(slots) {
		return false
	}
	delete(ns.byShelf, id)
	return true
}

// void withdraws a shelf's nonce if it is for any of some offsets.
func (ns *purgeNonces) void(id group.ShelfID, offsets []int64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n, ok := ns.byShelf[id]; ok && slices.ContainsFunc(offsets, n.has) {
		delete(ns.byShelf, id)
	}
}

func (ns *purgeNonces) forget(id group.ShelfID) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	delete(ns.byShelf, id)
}
