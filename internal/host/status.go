package host

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/rebuild"
	"github.com/ferrowood/holdfast/internal/host/traffic"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Status is what only a running host can tell its owner.
type Status struct {
	Addr      string    `json:"addr"`
	StartedAt time.Time `json:"started"`
	PingedAt  time.Time `json:"last_ping,omitzero"`
	Problem   string    `json:"problem,omitempty"` // why it is out of touch with the keepers
	Advice    string    `json:"advice,omitempty"`  // what to do about that

	Month traffic.Month `json:"month"`
	Moved []Moved       `json:"moved,omitempty"`
	// FreeByBudget means that Free is less than the disk allows, to keep to the budget of traffic.
	FreeByBudget bool `json:"free_by_budget,omitempty"`

	Free     int64 `json:"bytes_free"` // that it would still take
	Damaged  int   `json:"shelves_damaged"`
	Building int   `json:"shelves_building"`
	Stuck    int   `json:"shelves_stuck"` // that have slots that no successor could take
	Up       Flow  `json:"up"`
	Down     Flow  `json:"down"`
	// Unreached names the successors that did not answer when the host last tried to hand a shelf over.
	Unreached []string `json:"successors_unreached,omitempty"`
	// NoHoles means that it takes nothing new, as it could not keep to its limit without sparse files.
	NoHoles bool `json:"no_sparse_files,omitempty"`
	// Unwritable means that it takes nothing new, as it can make no file in its folder.
	Unwritable bool `json:"unwritable,omitempty"`
	// Overstayed shelves keep their room in the trash after their first day, since the swarm may lack their slots.
	Overstayed int `json:"shelves_needed_in_trash"`
	// Estimated means that the totals are not the system's count, and err on the high side.
	Estimated bool `json:"totals_estimated,omitempty"`

	Readers    Served `json:"readers"`
	Rebuilders Served `json:"rebuilders"`
	// Helping is how many rebuilders' reads it is serving now, and HelpingAtDisk how many of those have a turn at the disk.
	Helping       int              `json:"helping"`
	HelpingAtDisk int              `json:"helping_at_disk"`
	Rebuilds      []rebuild.Timing `json:"rebuilds,omitempty"` // the latest
}

// Flow is one direction of the host's link. Its figures include packets' headers
// and acknowledgements.
type Flow struct {
	Limit int64   `json:"limit"` // bytes a second, given or found; zero for none
	Busy  float64 `json:"busy"`  // the part of the limit used in the last seconds
	Total int64   `json:"total"` // bytes since the start
}

// Status may be called at any time.
func (h *Host) Status() Status {
	s := Status{StartedAt: h.started, Damaged: len(h.store.Damaged()), Building: len(h.rebuilder.Building())}
	s.Free, s.FreeByBudget = h.room()
	s.Month, s.Moved = h.month(), h.recent(h.state.get().Moved)
	s.Readers, s.Rebuilders = h.readers.totals(), h.rebuilders.totals()
	s.Helping, s.HelpingAtDisk, s.Rebuilds = int(h.helps.Load()), len(h.disk.repairs), h.rebuilder.Timings()
	s.Up.Limit, s.Down.Limit = h.link.Rates()
	s.Up.Busy, s.Down.Busy = h.link.Busy()
	s.Up.Total, s.Down.Total = h.totals()
	s.Stuck = len(slices.DeleteFunc(h.handovers.stuck(), func(id group.ShelfID) bool { return !h.store.Has(id) }))
	s.Unreached = h.handovers.unreached.names(h.store.Has)
	s.NoHoles, s.Unwritable, s.Estimated = h.store.NoHoles(), h.writes.failing.Load(), !traffic.Counted
	if h.store.TrashMayGo() { // or the keepers have not been asked
		s.Overstayed = h.store.Overstayed()
	}

	c := &h.contact
	c.mu.Lock()
	defer c.mu.Unlock()
	s.Addr, s.PingedAt = c.address.Addr, c.pingedAt
	if c.problem != nil {
		s.Problem, s.Advice = c.problem.what, c.problem.advice
	} else if c.unfit.what != "" {
		s.Problem, s.Advice = c.unfit.what, c.unfit.advice
	}
	return s
}

// totals returns the kernel's count of the host's bytes, or else the link's.
func (h *Host) totals() (up, down int64) {
	if traffic.Counted {
		return h.traffic.Totals()
	}
	return h.link.Moved()
}

func (h *Host) leaving() bool { return h.cfg.Leaving != nil && h.cfg.Leaving() }

// acceptLabel refuses a new shelf while the host is leaving. A keeper may not
// have heard yet, and a disk that was called safe to erase must stay so.
func (h *Host) acceptLabel(signed identity.Signed[group.Label]) error {
	label, err := h.openLabel(signed)
	if err != nil || !h.leaving() {
		return err
	}
	if !h.store.Has(label.Shelf) {
		return rpc.Errorf(rpc.Busy, "this host is leaving")
	}
	return nil
}
