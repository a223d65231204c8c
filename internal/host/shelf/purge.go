package shelf

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

var errOldPurge = fmt.Errorf("%w: a slot has been proved, rebuilt or purged since the purge was shown, or the host has restarted", ErrStale)

// PurgeNonce returns what a purge of some slots must quote. It is good for one purge,
// until any of those slots is challenged, listed or rebuilt, or the host restarts. So a
// purge that is held back or repeated frees nothing that somebody has since relied on.
func (s *Shelf) PurgeNonce(slots group.List) uint64 {
	return s.store.nonces.issue(nonceKey{shelf: s.ID}, slots)
}

// WaiverNonce is like [Shelf.PurgeNonce], for a purge that lets a shelf go to the trash
// though no successor has those slots.
func (s *Store) WaiverNonce(id group.ShelfID, slots group.List) uint64 {
	return s.nonces.issue(nonceKey{shelf: id, waiver: true}, slots)
}

// CheckWaiver is [ErrStale] unless a nonce from [Store.WaiverNonce] is still good for some
// slots. Call it during the handover, when none can be proved. The drop uses it up.
func (s *Store) CheckWaiver(id group.ShelfID, slots group.List, nonce uint64) error {
	if !s.nonces.isGood(nonceKey{shelf: id, waiver: true}, nonce, slots) {
		return errOldPurge
	}
	return nil
}

// Purge moves slots to the trash even though they are kept, which only the network's key may ask
// for. It passes over places that are in the packing list or not in the log, and is
// [ErrStale] unless the nonce is still good for them all. It works in batches, so a purge that fails may have done some.
func (s *Shelf) Purge(places group.List, nonce uint64) error {
	s.store.transit.Lock()
	defer s.store.transit.Unlock()
	if err := s.settleAll(); err != nil {
		return explain(s.ID, err)
	}
	s.order.Lock()
	defer s.order.Unlock()
	err := s.purge(places, nonce)
	if disk.IsBroken(err) {
		err = fmt.Errorf("cannot move the slots to the trash: %v", err) // Not wrapped, or it might count as a loss.
	}
	return explain(s.ID, err)
}

func (s *Shelf) purge(places group.List, nonce uint64) error {
	head, listed, err := readPlaces(s.file, s.ID)
	if err != nil {
		return err
	} else if head.UnknownRows > 0 {
		return ErrUnknownVersion
	}
	l, err := s.checkedLog()
	if err != nil {
		return err
	}
	places = slices.DeleteFunc(places.Without(listed), func(p group.Place) bool { return len(overlapping(l.places(), p)) == 0 })
	if len(places.Without(l.places())) > 0 {
		return ErrTaken
	}
	s.stopWriters(func(w *writer) bool { return slices.Contains(places, w.place) })
	if err := s.markDirty(head); err != nil {
		return err
	} else if !s.store.nonces.isGood(nonceKey{shelf: s.ID}, nonce, places) {
		return errOldPurge
	}
	defer s.measure()
	defer s.store.nonces.forget(s.ID)
	for len(places) > 0 {
		n := sort.Search(len(places), func(i int) bool { return purgedSize(places[:i+1]) > s.store.space.piece() })
		if n > 0 {
			err = s.purgeAtOnce(l, nonce, places[:n])
		} else {
			n, err = 1, s.purgeInPieces(l, nonce, places[0])
		}
		if err != nil {
			return err
		}
		places = places[n:]
	}
	return s.sync()
}

func (s *Shelf) purgeAtOnce(l *placeLog, nonce uint64, places group.List) error {
	copied, err := s.trashSlots(s.file, places)
	if err != nil {
		return err
	}
	err = s.ifNonceIsGood(nonce, places, func() error {
		for _, p := range places {
			if err := s.punch(l, p); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errOldPurge) { // Nothing was freed.
		_ = s.store.space.trash.remove(copied)
	}
	return err
}

func (s *Shelf) ifNonceIsGood(nonce uint64, places group.List, punch func() error) error {
	s.recent.mu.Lock() // so that no proof begins between the check and the punch
	defer s.recent.mu.Unlock()
	if !s.store.nonces.isGood(nonceKey{shelf: s.ID}, nonce, places) {
		return errOldPurge
	}
	return punch()
}

// purgeNonces holds at most one nonce of each kind for each shelf. They are not saved, since losing one
// only makes the admin list the slots again.
type purgeNonces struct {
	mu      sync.Mutex
	byShelf map[nonceKey]purgeNonce
}

type nonceKey struct {
	shelf  group.ShelfID
	waiver bool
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
func (ns *purgeNonces) issue(id nonceKey, slots group.List) uint64 {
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

func (ns *purgeNonces) isGood(id nonceKey, value uint64, slots group.List) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.byShelf[id].value == value && ns.byShelf[id].covers(slots)
}

// void withdraws those of a shelf's nonces that are for an offset.
func (ns *purgeNonces) void(id group.ShelfID, offset int64) {
	ns.withdraw(id, func(n purgeNonce) bool { return n.has(offset) })
}

func (ns *purgeNonces) forget(id group.ShelfID) {
	ns.withdraw(id, func(purgeNonce) bool { return true })
}

func (ns *purgeNonces) withdraw(id group.ShelfID, match func(purgeNonce) bool) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for _, key := range [...]nonceKey{{id, false}, {id, true}} {
		if n, ok := ns.byShelf[key]; ok && match(n) {
			delete(ns.byShelf, key)
		}
	}
}
