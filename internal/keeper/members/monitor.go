package members

import (
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// An OwnHost is one of the hosts that this keeper looks after, as it was at one moment.
type OwnHost struct {
	Monitor *Monitor
	Record  catalog.Host
	Status  view.Status
	Now     judge.Time

	Ready           bool   // the host answers this keeper, and is not banned
	Missed          bool   // it does not, though other hosts do, and it still has its seats
	OwesRead        bool   // it was gone, and its seats count again only after [Monitor.NoteServed]
	CheckedIn       uint64 // the generation in which its mark was last checked
	HasTally        bool
	HasNews         bool // this keeper has sent the host the set and the revocations
	InventoryWanted bool // see [Monitor.RequestInventory]
}

// Own yields this keeper's hosts. No lock is held while the caller has one.
func (s *Service) Own() iter.Seq[OwnHost] {
	return func(yield func(OwnHost) bool) {
		s.table.mu.Lock()
		monitors := s.table.monitors // which a count replaces, and never changes
		s.table.mu.Unlock()
		for _, w := range monitors {
			if h, ok := w.Snapshot(); ok && !yield(h) {
				return
			}
		}
	}
}

// MonitorOf returns nil unless the host is this keeper's.
func (s *Service) MonitorOf(num group.HostNum) *Monitor {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if h := s.table.hosts[num]; h != nil {
		return h.monitor
	}
	return nil
}

// locked runs f under the host table's lock, unless w is nil or has ended.
func (m *Monitor) locked(f func(h *host, now judge.Time)) bool {
	if m == nil {
		return false
	}
	m.table.mu.Lock()
	defer m.table.mu.Unlock()
	h := m.table.hosts[m.num]
	if h == nil || h.monitor != m {
		return false
	}
	f(h, m.table.clock.Now())
	return true
}

// Snapshot reports false if the monitor has ended.
func (m *Monitor) Snapshot() (own OwnHost, ok bool) {
	ok = m.locked(func(h *host, now judge.Time) {
		own = OwnHost{
			Monitor: m, Record: h.record, Status: h.status, Now: now,
			Ready:     m.history.Met() && !m.history.Silent(now) && h.record.Standing != api.Banned,
			Missed:    m.history.Silent(now) && !h.retired() && !m.history.InDoubt(),
			OwesRead:  m.owesRead(now),
			CheckedIn: m.checked, HasTally: m.tally != nil, HasNews: m.toldAt != 0, InventoryWanted: m.inventoryWanted,
		}
	})
	return own, ok
}

// WithHistory lets f read and add to what the keeper has seen of the host. The function runs
// under the host table's lock, so it must call no service.
func (m *Monitor) WithHistory(f func(history *judge.Host, now judge.Time)) bool {
	return m.locked(func(_ *host, now judge.Time) { f(m.history, now) })
}

// Publish lets f change the host's status, which the next view shows and other keepers hear.
func (m *Monitor) Publish(f func(*view.Status)) {
	m.locked(func(h *host, _ judge.Time) { f(&h.status) })
}

// ProveSoon has all the host's shelves challenged ahead of their turn, as far as this keeper has room.
func (m *Monitor) ProveSoon() {
	m.WithHistory(func(history *judge.Host, _ judge.Time) { history.HurryIfRoom() })
}

// NoteLoss records that one of the host's shelves has failed outside a challenge.
func (m *Monitor) NoteLoss() { m.WithHistory((*judge.Host).Lost) }

// NoteServed records that the host has served a read that this keeper made, or has nothing to serve.
func (m *Monitor) NoteServed() { m.locked(func(_ *host, now judge.Time) { m.servedAt = now.Real }) }

// LastProof returns the steady time at which this keeper last saw the host's shelf
// of a group pass a challenge, or zero.
func (m *Monitor) LastProof(id group.ID) (at time.Duration) {
	m.WithHistory(func(history *judge.Host, _ judge.Time) { at = history.LastProof(id) })
	return at
}

// LastProofOf is [Monitor.LastProof] for the slot at an offset.
func (m *Monitor) LastProofOf(id group.ID, offset int64) (at time.Duration) {
	m.WithHistory(func(history *judge.Host, _ judge.Time) { at = history.LastProofOf(id, offset) })
	return at
}

// RequestInventory asks that the host's shelves be compared with the catalog soon.
func (m *Monitor) RequestInventory() {
	m.locked(func(*host, judge.Time) { m.inventoryWanted = true })
}

// AcceptInventoryRequest clears the request. The caller must then take the inventory.
func (m *Monitor) AcceptInventoryRequest() {
	m.locked(func(*host, judge.Time) { m.inventoryWanted = false })
}

// PerHost holds another service's state for each of this keeper's hosts, under a lock
// of its own. A host's state begins as the zero T, and ends with its monitor.
type PerHost[T any] struct {
	mu    sync.Mutex
	rows  map[group.HostNum]*perHostRow[T]
	alive int // the number of rows just after those of ended monitors were last removed
}

type perHostRow[T any] struct {
	monitor *Monitor
	state   T
}

// With runs f on a host's state, unless its monitor is nil or has ended.
func (p *PerHost[T]) With(w *Monitor, f func(*T)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.ended() {
		return false
	}
	row := p.rows[w.num]
	if row == nil || row.monitor != w {
		row = p.add(w)
	}
	f(&row.state)
	return true
}

func (p *PerHost[T]) add(w *Monitor) *perHostRow[T] {
	if p.rows == nil {
		p.rows = map[group.HostNum]*perHostRow[T]{}
	} else if len(p.rows) > 2*p.alive {
		maps.DeleteFunc(p.rows, func(_ group.HostNum, row *perHostRow[T]) bool { return row.monitor.ended() })
		p.alive = len(p.rows)
	}
	p.rows[w.num] = &perHostRow[T]{monitor: w}
	return p.rows[w.num]
}

func (m *Monitor) ended() bool { return !m.locked(func(*host, judge.Time) {}) }
