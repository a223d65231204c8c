package model

import (
	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Disks says what repair costs a host's hard disk. The zero value is a disk that takes no time.
type Disks struct {
	Hard bool
	// Seeks for each MB, as BenchmarkAHostOnAHardDisk counts them.
	LaneSeeks, StandInSeeks, WriteSeeks float64
	ProofSeeks                          float64 // for each slot in a proof period
	Busy                                float64 // share of its time that readers and the scrub take
	Usable                              float64 // share of the rest that rebuilds' batches fill
}

// usualDisks are today's. Usable is fitted so that a new swarm heals as the storm test of package gather does,
// and stands for the time that a batch waits for its slowest helper. See journal/hosts-filled-level.md.
var usualDisks = Disks{LaneSeeks: 4.6, StandInSeeks: 5.3, WriteSeeks: 0.24, ProofSeeks: 1.4, Busy: 0.1, Usable: 0.82}

// laneReads is the bytes read for each byte of a lane that is sent, with its proofs.
const laneReads = 1.5

// leastFree is the share of a disk that repair gets, however many proofs its host owes.
const leastFree = 0.05

// diskCosts are seconds of a disk for each byte, but for proofs, which is the share of its time that one seat takes.
type diskCosts struct{ lane, standIn, write, proofs float64 }

func (p Params) diskCosts() diskCosts {
	each := func(seeks, reads float64) float64 { return harddisk.Usual.Time(seeks, reads*1e6).Seconds() / 1e6 }
	d := p.Disks
	period := settings.Network{Deadline: settings.Deadline(p.Deadline)}.ProofPeriod()
	proofs := harddisk.Usual.Time(d.ProofSeeks*float64(p.Files), 0).Seconds() / period.Seconds()
	return diskCosts{each(d.LaneSeeks, laneReads), each(d.StandInSeeks, float64(p.Code.D)), each(d.WriteSeeks, 1), proofs}
}

// spinDisks gives each disk its time for a step. Proofs go by its host's seats, and they and the last step's writes wait for nobody.
func (w *world) spinDisks(seconds float64) {
	for i := range w.links {
		l, free := &w.links[i], 1-w.Disks.Busy
		if h := w.hosts[i]; h != nil {
			free = max(leastFree, free-float64(h.held)*w.costs.proofs)
		}
		l.disk = flow{max(0, seconds*free*w.Disks.Usable-l.written*w.costs.write), l.helping}
		l.written = 0
	}
}

// cost returns the seconds of disk that a byte from a rebuild's i-th helper takes.
func (w *world) cost(r *rebuild, i int) float64 {
	if r.standIns>>i&1 == 1 {
		return w.costs.standIn
	}
	return w.costs.lane
}

// preferLanes turns offers into the parts that add up to total, of at most each. Stand-ins give only what the lanes lack.
func (r *rebuild) preferLanes(offers []float64, each, total float64) {
	var lanes, standIns float64
	for i := range offers {
		if offers[i] = min(offers[i], each); r.standIns>>i&1 == 1 {
			standIns += offers[i]
		} else {
			lanes += offers[i]
		}
	}
	for i := range offers {
		if r.standIns>>i&1 == 1 && standIns > 0 {
			offers[i] *= max(0, total-lanes) / standIns
		} else if lanes > total {
			offers[i] *= total / lanes
		}
	}
}
