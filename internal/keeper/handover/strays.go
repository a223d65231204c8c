package handover

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
)

// strayTable remembers what hosts hold that the catalog has no use for. It is all
// their own word, and is only counted and shown. Inventories bring it all back.
type strayTable struct {
	mu    sync.Mutex
	hosts map[identity.ID]map[group.ShelfID]StrayNote
}

// maxStrays bounds what one host can make a keeper remember. A typical host
// has 600 shelves.
const maxStrays = 2048

// StrayNote describes a shelf that has no seat, or else has unlisted slots.
type StrayNote struct {
	seen     time.Time
	Seatless bool // else it is noted only for its unlisted slots
	Unlisted int  // its kept slots that no packing list names
	Stuck    bool // it has slots that no successor can take
	headless bool // it has lost its head, and so is in no inventory
}

// StrayNotes are the notes on one host's shelves.
type StrayNotes map[group.ShelfID]StrayNote

// NoteStrays adds to notes from one page of a host's inventory.
func (s *Service) NoteStrays(notes StrayNotes, h catalog.Host, holdings []api.Holding) {
	building := s.View().Host(h.Num).Status.Building
	for _, held := range holdings {
		rec, ok := s.Catalog.Group(held.Shelf.Group)
		if !ok || len(notes) == maxStrays || slices.Contains(building, held.Shelf) {
			continue
		}
		if seatless := rec.IndexOf(h.Num) != held.Shelf.Index; seatless || held.Unlisted > 0 {
			notes[held.Shelf] = StrayNote{seen: time.Now(), Seatless: seatless, Unlisted: min(max(held.Unlisted, 0), group.MaxFiles)}
		}
	}
}

// SetStrays takes the notes from all the pages of a host's inventory.
func (s *Service) SetStrays(h catalog.Host, notes StrayNotes) { s.strays.replace(h.Peer.ID, notes) }

// replace takes a host's new notes. A stuck shelf stays so. One that has lost its
// head is in no inventory, and stays until its note expires.
func (t *strayTable) replace(host identity.ID, notes map[group.ShelfID]StrayNote) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for shelf, old := range t.hosts[host] {
		if note, listed := notes[shelf]; old.headless && !listed {
			notes[shelf] = old
		} else if old.Stuck && note.Seatless {
			note.Stuck, note.Unlisted = true, max(note.Unlisted, old.Unlisted)
			notes[shelf] = note
		}
	}
	if delete(t.hosts, host); len(notes) > 0 {
		maps.Copy(t.of(host), notes)
	}
}

// markStuck notes that no successor can take some of a shelf's slots, and reports
// whether that is news. An inventory counts no slots of a shelf that has no list.
func (t *strayTable) markStuck(host identity.ID, label group.Label, slots int, now time.Time) bool {
	shelf, headless := label.Shelf, label.Mark == group.Mark{}
	t.mu.Lock()
	defer t.mu.Unlock()
	notes := t.of(host)
	old, known := notes[shelf]
	if known || len(notes) < maxStrays {
		notes[shelf] = StrayNote{seen: now, Seatless: true, Stuck: true, headless: headless, Unlisted: max(old.Unlisted, slots)}
	}
	return !old.Stuck
}

func (t *strayTable) forget(host identity.ID, shelf group.ShelfID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.hosts[host], shelf)
}

// of returns a host's notes, to be added to. The caller holds t.mu.
func (t *strayTable) of(host identity.ID) map[group.ShelfID]StrayNote {
	if t.hosts == nil {
		t.hosts = map[identity.ID]map[group.ShelfID]StrayNote{}
	}
	if t.hosts[host] == nil {
		t.hosts[host] = map[group.ShelfID]StrayNote{}
	}
	return t.hosts[host]
}

// visit forgets the notes from before a time, and shows f the others.
func (t *strayTable) visit(since time.Time, f func(identity.ID, group.ShelfID, StrayNote)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for host, notes := range t.hosts {
		for shelf, note := range notes {
			if note.seen.Before(since) {
				delete(notes, shelf)
			} else {
				f(host, shelf, note)
			}
		}
		if len(notes) == 0 {
			delete(t.hosts, host)
		}
	}
}

// EachStray shows f the notes on this keeper's own hosts that have not expired.
// Every inventory renews them, and there is one in each period.
func (s *Service) EachStray(f func(catalog.Host, group.ShelfID, StrayNote)) {
	v, h := s.View(), catalog.Host{}
	s.strays.visit(time.Now().Add(-2*s.Settings.ProofPeriod()), func(id identity.ID, shelf group.ShelfID, note StrayNote) {
		if h.Peer.ID != id {
			h, _ = s.Catalog.HostByID(id)
		}
		if v.Host(h.Num).Keeper == v.Self {
			f(h, shelf, note)
		}
	})
}

// Count sums up the notes on this keeper's own hosts, for status.
func (s *Service) Count() (c members.StrayCounts) {
	s.EachStray(func(_ catalog.Host, _ group.ShelfID, note StrayNote) {
		if note.Seatless {
			c.Shelves++
		}
		if note.Stuck {
			c.Stuck++
		}
		c.UnlistedSlots += int64(note.Unlisted)
	})
	return c
}

// Forget drops the note of a shelf that has been purged.
func (s *Service) Forget(host identity.ID, shelf group.ShelfID) { s.strays.forget(host, shelf) }
