package census

import (
	"cmp"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// What stands in for a figure that a host has not given, in bytes a second.
const (
	AssumedLink = 100e6 / 8
	assumedDisk = 150e6 // a hard disk
)

// Capacity is what the swarm's members could put into repairs, in bytes a second.
type Capacity struct{ Links, Disks int64 }

// Measure counts the silent members too. They will be back or gone within the
// grace, and a flicker in the network should not shut out stores.
func (v *View) Measure(code erasure.Code) Capacity {
	var down, disks int64
	helpers := make([]repair.Helper, 0, len(v.Hosts))
	// A boast counts for at most a few typical hosts, as it would let in files
	// that the swarm could not heal.
	most := 4 * cmp.Or(v.Typical.Up, AssumedLink)
	for h := range v.All() {
		if h.Record.Standing == wire.Good {
			up := min(most, cmp.Or(h.Pulse.Up, v.Typical.Up, AssumedLink))
			helpers = append(helpers, repair.Helper{Up: up, Shelves: h.Shelves, Weight: h.Weight})
			down += min(4*most, cmp.Or(h.Pulse.Down, v.Typical.Up, AssumedLink))
			disks += min(16*assumedDisk, cmp.Or(h.Pulse.Disk, assumedDisk))
		}
	}
	return Capacity{min(repair.Uploads(code, helpers), down), disks}
}
