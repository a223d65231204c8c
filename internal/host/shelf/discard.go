package shelf

import (
	"errors"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Discard frees the uploads at some places that nobody has challenged or listed, as the seal would. It is for a store that has been
// given up. After a restart the host could not tell that it never proved them, and would keep them for good.
func (s *Shelf) Discard(places group.List) error {
	found, err := s.discardUploads(places)
	if found && err == nil {
		err = s.sync() // or a power cut could bring them back
	}
	return explain(s.ID, err)
}

// DiscardUnproved is [Shelf.Discard] for all of a shelf's uploads. It is for a stray, which gets no seal.
func (s *Store) DiscardUnproved(id group.ShelfID) error {
	sh, err := s.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	sh.recent.mu.Lock()
	places := slices.Clone(sh.recent.unproved)
	sh.recent.mu.Unlock()
	return sh.Discard(places)
}

// DiscardAllUnproved is [Store.DiscardUnproved] for every shelf. It is for a host that has stopped serving.
func (s *Store) DiscardAllUnproved() (err error) {
	s.mu.Lock()
	inUse := maps.Clone(s.inUse)
	s.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(inUse), group.ShelfID.Compare) {
		if inUse[id].recent.filling.Load() {
			err = errors.Join(err, s.DiscardUnproved(id))
		}
	}
	return err
}

func (s *Shelf) discardUploads(places group.List) (found bool, _ error) {
	s.order.Lock()
	defer s.order.Unlock()
	var unproved group.List
	for _, p := range places {
		if s.recent.isUnproved(p) {
			unproved = append(unproved, p)
		}
	}
	if unproved == nil {
		return false, nil
	}
	defer s.measure()
	s.stopWriters(func(w *writer) bool { return !w.rebuild && unproved.Has(w.place) })
	return true, s.freeUploads(unproved)
}
