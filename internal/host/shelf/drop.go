package shelf

import (
	"errors"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// KeptUnder returns the kept slots of the shelf that a drop of some label would
// hit. If it would hit none, the error is [ErrMissing].
func (s *Store) KeptUnder(label group.Label) (group.List, error) {
	return s.keptUnder(label, noneWaived)
}

func (s *Store) keptUnder(label group.Label, waive waiver) (group.List, error) {
	sh, err := s.getToDrop(label.Shelf)
	if err != nil {
		return nil, err
	}
	defer sh.Close()
	if err := sh.underLabel(label, func() error { return nil }); err != nil {
		return nil, explain(sh.ID, err)
	}
	kept, err := sh.Kept()
	if err != nil {
		return nil, err
	}
	owed, _, err := waive(sh, kept)
	return owed, explain(sh.ID, err)
}

// Drop moves a shelf to the trash if succeeded, which challenges the successor, returns nil for the kept
// slots. A shelf with no byte of any slot is removed outright. The shelf must have this very label, or have
// lost its head. Any other stays, and that is no error.
//
// Meanwhile the shelf is [ErrBusy]. So a successor cannot answer from this shelf's own cells, two hosts
// cannot pass each other's challenge, and no slot that succeeded was not given can be proved, and so
// acknowledged.
func (s *Store) Drop(label group.Label, succeeded func(kept group.List) error) (dropped bool, _ error) {
	return s.drop(label, noneWaived, succeeded)
}

func (s *Store) drop(label group.Label, waive waiver, succeeded func(owed group.List) error) (dropped bool, _ error) {
	sh, err := s.getToDrop(label.Shelf)
	if err == nil {
		defer sh.Close()
		err = explain(sh.ID, sh.handOver(label, waive, succeeded))
	}
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

func (s *Store) getToDrop(id group.ShelfID) (*Shelf, error) {
	sh, err := s.Get(id)
	if errors.Is(err, ErrMissing) {
		_ = s.fs.Sync() // A killed process may have left this undone. At worst the shelf comes back.
	}
	return sh, err
}

func (s *Shelf) handOver(label group.Label, waive waiver, succeeded func(owed group.List) error) error {
	if err := s.underLabel(label, func() error { return s.handovers.begin(s.opened) }); err != nil {
		return err
	}
	defer s.handovers.end()
	s.stopWriters(func(*writer) bool { return true })
	kept, err := s.Kept()
	if err != nil {
		return err
	}
	owed, term, err := waive(s, kept)
	if err != nil {
		return err
	} else if err := succeeded(owed); err != nil {
		return err
	}
	return s.underLabel(label, func() error {
		// Failed stores leave blank shelves, which have nothing to bring back.
		if blank, err := isBlank(s.file, SlotsAt, 2*maxOffset); len(kept) == 0 && blank && err == nil {
			return s.discard(permanently)
		}
		return s.discard(fate{trash: true, term: term})
	})
}

// underLabel runs f with s.order held, if the shelf has that label or has lost its head.
func (s *Shelf) underLabel(label group.Label, f func() error) error {
	s.order.Lock()
	defer s.order.Unlock()
	switch head, err := s.readHead(); {
	case err == nil && head.Label != label:
		return ErrMissing
	case err != nil && !errors.Is(err, ErrDamaged):
		return err
	}
	return f()
}

// handoverCount rises when a shelf's handover begins and when it ends, and so is odd
// while one is under way.
type handoverCount struct{ n atomic.Uint64 }

func (c *handoverCount) now() uint64 { return c.n.Load() }

// underWay reports whether a handover was under way when the count read opened,
// or has begun since.
func (c *handoverCount) underWay(opened uint64) bool { return opened%2 == 1 || c.now() != opened }

func (c *handoverCount) begin(opened uint64) error {
	if !c.n.CompareAndSwap(opened, opened+1) {
		return ErrBusy
	}
	return nil
}

func (c *handoverCount) end() { c.n.Add(1) }

// servedFile is a shelf's file as readers and challenges see it. A handover also cuts off the reads that
// are under way, which could otherwise outlast it or hold it up.
type servedFile struct{ shelf *Shelf }

func (f servedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.shelf.handovers.underWay(f.shelf.opened) {
		return 0, ErrBusy
	}
	n, err := f.shelf.file.ReadAt(p, offset)
	if total := f.shelf.bytesRead; total != nil {
		total.Add(int64(n))
	}
	return n, err
}

// fate says where a shelf goes.
type fate struct {
	trash bool
	term  settings.Term // see [trashed]
}

var permanently = fate{}

// discard takes the shelf off the disk. The caller holds s.order.
func (s *Shelf) discard(fate fate) error {
	s.stopWriters(func(*writer) bool { return true })
	s.sizing.Lock()
	defer s.sizing.Unlock()
	fsys := s.store.fs
	if fate.trash {
		_ = s.sync() // A rebuild that was given up has not. A failure is remembered, and the successor has the slots.
		size, err := s.file.Allocated()
		if err != nil {
			return err
		}
		if err := s.store.space.trash.putIn(s.ID, size, fate.term); err != nil {
			return err
		}
	} else if err := fsys.Remove(fileName(s.ID)); err != nil {
		return err
	}
	s.store.forget(s.ID, s.shared)
	return fsys.Sync()
}
