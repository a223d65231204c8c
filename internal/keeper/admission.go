package keeper

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// What stands in for a figure that a host has not given, in bytes a second.
const (
	assumedLink = 100e6 / 8
	assumedDisk = 150e6 // a hard disk
)

// capacity is what the swarm's members could put into repairs, in bytes a second.
type capacity struct{ links, disks int64 }

// measure counts the silent members too. They will be back or gone within the
// grace, and a flicker in the network should not shut out stores.
func (v *view) measure(code erasure.Code) capacity {
	var down, disks int64
	helpers := make([]repair.Helper, 0, len(v.hosts))
	// A boast counts for at most a few typical hosts, as it would let in files
	// that the swarm could not heal.
	most := 4 * cmp.Or(v.typical.Up, assumedLink)
	for h := range v.all() {
		if h.record.Standing == wire.Good {
			up := min(most, cmp.Or(h.pulse.Up, v.typical.Up, assumedLink))
			helpers = append(helpers, repair.Helper{Up: up, Shelves: h.shelves, Weight: h.Weight})
			down += min(4*most, cmp.Or(h.pulse.Down, v.typical.Up, assumedLink))
			disks += min(16*assumedDisk, cmp.Or(h.pulse.Disk, assumedDisk))
		}
	}
	return capacity{min(repair.Uploads(code, helpers), down), disks}
}

func (k *Keeper) holdings(v *view) repair.Holdings {
	totals := k.catalog.Totals()
	return repair.Holdings{
		Bytes: totals.SlotBytes, Slots: totals.Files * int64(k.cfg.Settings.Code.N),
		Links: v.capacity.links, Disks: v.capacity.disks,
	}
}

// admit refuses a file that would leave the swarm holding more than it could
// prove, or heal in time. The file's redundancy is never what gives.
func (k *Keeper) admit(v *view, span int64) error {
	if k.behind(v.proofLag) {
		return &wire.Error{Code: wire.Busy, RetryAfter: k.deadline.Beat(), Message: lagWarning(v.proofLag)}
	}
	network := k.cfg.Settings
	if after := v.holdings.With(network.Code, span); !repair.Admits(network, after) {
		return &wire.Error{Code: wire.Busy, RetryAfter: k.deadline.Beat(), Message: "the swarm is full: with this file, losing a region would take " +
			repair.Forecast(network, after).Round(time.Second).String() + " to heal, which is past the deadline; it needs more hosts or faster links"}
	}
	return nil
}

func lagWarning(lag time.Duration) string {
	return "a keeper is " + lag.Round(time.Second).String() + " behind on proofs, so stores must wait; if this lasts, add keepers"
}
