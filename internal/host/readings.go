package host

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
)

// Readings is what a host shows to monitoring.
type Readings struct {
	Status
	Standing api.Standing // as its keeper last told it; empty before that
	Used     int64        // bytes of disk
	Shelves  int
	Reads    int // being served
	Uploads  int // being taken
}

// Readings may be called at any time.
func (h *Host) Readings() Readings {
	shelves, _ := h.store.Shelves() // A disk that cannot be listed shows as empty, which is alarm enough.
	r := Readings{Status: h.Status(), Used: h.store.Used(), Shelves: len(shelves), Reads: int(h.reads.Load() + h.helps.Load()), Uploads: max(0, h.uploads.count()-int(h.relayHolds.Load()))}
	h.contact.mu.Lock()
	defer h.contact.mu.Unlock()
	r.Standing = h.contact.news.Standing
	return r
}

// Ready returns why the host is not in touch with the keepers, or nil.
func (h *Host) Ready(context.Context) error {
	switch s := h.Status(); {
	case s.Problem != "":
		return fmt.Errorf("%s; %s", s.Problem, s.Advice)
	case s.PingedAt.IsZero():
		return errors.New("no keeper has called this host yet")
	}
	return nil
}
