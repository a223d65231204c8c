package host

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/traffic"
)

// monthMeter adds this run's traffic to the month that was saved.
type monthMeter struct {
	mu       sync.Mutex
	month    traffic.Month
	up, down int64     // this run's totals, when they were last added
	added    time.Time // zero before the first time
}

// month returns the traffic of the last month of running time. A crash forgets up to a grace of it.
func (h *Host) month() traffic.Month {
	m := &h.monthMeter
	m.mu.Lock()
	defer m.mu.Unlock()
	up, down := h.totals()
	now := time.Now()
	ran := now.Sub(cmp.Or(m.added, now)) // by the monotonic clock
	m.month, m.up, m.down, m.added = m.month.Plus(now, ran, up-m.up, down-m.down), up, down, now
	return m.month
}

// room returns how many more bytes of slots the host would take, and whether it is the
// budget of traffic that sets that, and not the disk.
func (h *Host) room() (bytes int64, byBudget bool) {
	if h.writes.failing.Load() {
		return 0, false
	}
	bytes = h.store.Free() - h.rebuilder.Owed()
	if h.cfg.Traffic > 0 {
		h.taken.mu.Lock()
		defer h.taken.mu.Unlock()
		fits := h.roomInBudget(1)
		bytes, byBudget = min(bytes, fits), fits < bytes
	}
	return max(bytes, 0), byBudget
}

// taken is what the budget must cover, besides the bytes on the disk.
type taken struct {
	mu       sync.Mutex
	arriving int64 // bytes of uploads under way
	counted  int64 // slots on the shelves, when they were last indexed
	added    int64 // slots that have been let in since
}

// roomInBudget returns the bytes that some more slots may have. The caller holds h.taken.mu.
func (h *Host) roomInBudget(slots int64) int64 {
	t := &h.taken
	budget := traffic.Budget{Bytes: h.cfg.Traffic, RepairCost: h.cfg.Self.Trust().Set().MostRepairCost(), Slots: t.counted + t.added + slots}
	return budget.Room(h.month(), h.store.Used()) - t.arriving - h.rebuilder.Owed()
}

// spend refuses slots that do not fit the budget. Keepers go by the host's last answer, and
// know nothing of what a slot costs. The caller calls done once the store, or the rebuilder, counts the bytes.
func (h *Host) spend(slots int, bytes int64) (done func(), _ error) {
	t := &h.taken
	t.mu.Lock()
	defer t.mu.Unlock()
	if h.cfg.Traffic > 0 && bytes > h.roomInBudget(int64(slots)) {
		return nil, fmt.Errorf("%w in the host's budget of traffic", shelf.ErrFull)
	}
	t.arriving, t.added = t.arriving+bytes, t.added+int64(slots)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.arriving -= bytes
	}, nil
}

// recount must be called before the shelves are indexed. What it returns takes their count of slots.
func (t *taken) recount() (finish func(slots int)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.added
	return func(slots int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.counted, t.added = int64(slots), t.added-before
	}
}

func (t *taken) slots() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counted + t.added
}
