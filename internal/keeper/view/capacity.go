package view

import (
	"cmp"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
)

// What stands in for a figure that a host has not given, in bytes a second.
const (
	AssumedLink = 100e6 / 8
	assumedDisk = 150e6 // a hard disk
)

// Capacity is what the swarm's members could put into repairs, in bytes a second.
type Capacity struct{ Links, Disks int64 }

// Measure returns the swarm's capacity. It counts silent hosts too: they will be back or gone
// within the grace, and a brief outage should not stop stores.
func (v *View) Measure(code erasure.Code) Capacity {
	var down, disks int64
	helpers := make([]planner.Helper, 0, len(v.Hosts))
	// A host's own figure counts for at most a few typical hosts, since a false one would let in
	// files that the swarm could not heal.
	most := 4 * cmp.Or(v.Typical.Up, AssumedLink)
	for h := range v.All() {
		if h.Record.Standing == api.Good {
			up := min(most, cmp.Or(h.Status.Up, v.Typical.Up, AssumedLink))
			helpers = append(helpers, planner.Helper{Up: up, Shelves: h.Shelves, Weight: h.Weight})
			down += min(4*most, cmp.Or(h.Status.Down, v.Typical.Up, AssumedLink))
			disks += min(16*assumedDisk, cmp.Or(h.Status.Disk, assumedDisk))
		}
	}
	return Capacity{min(planner.Uploads(code, helpers), down), disks}
}
