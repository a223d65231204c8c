package host

import (
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/host/traffic"
)

// monthMeter adds this run's traffic to the month that was saved.
type monthMeter struct {
	mu       sync.Mutex
	month    traffic.Month
	up, down int64 // this run's totals, when they were last added
}

// month returns the traffic of the month so far. A crash forgets up to a grace of it.
func (h *Host) month() traffic.Month {
	m := &h.monthMeter
	m.mu.Lock()
	defer m.mu.Unlock()
	up, down := h.totals()
	m.month, m.up, m.down = m.month.Plus(time.Now(), up-m.up, down-m.down), up, down
	return m.month
}

// room returns how many more bytes of slots the host would take, and whether it is the
// budget of traffic that sets that, and not the disk.
func (h *Host) room() (bytes int64, byBudget bool) {
	bytes = h.store.Free()
	if h.cfg.Traffic > 0 {
		budget := traffic.Budget{Bytes: h.cfg.Traffic, RepairCost: h.cfg.Self.Trust().Set().MostRepairCost()}
		fits := budget.Room(time.Now(), h.month(), h.store.Used())
		bytes, byBudget = min(bytes, fits), fits < bytes
	}
	return max(bytes-h.rebuilder.Owed(), 0), byBudget
}
