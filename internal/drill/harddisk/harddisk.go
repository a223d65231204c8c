// Package harddisk describes the hard disk of every test bed: the storm test of package gather,
// the emulated disk under a real host, and the model. See journal/test-beds-for-healing.md.
package harddisk

import (
	"math/rand/v2"
	"time"
)

// Disk has one arm, which reads and writes share. It knows no seek distance, and reorders nothing.
type Disk struct {
	Seeks float64 // a second
	Rate  float64 // bytes a second, once the arm is in place
}

// Usual is a desktop's disk at 7,200 rpm.
var Usual = Disk{Seeks: 150, Rate: 150e6}

// Time returns how long some seeks and the transfer of some bytes keep the disk busy.
func (d Disk) Time(seeks, bytes float64) time.Duration {
	return time.Duration((seeks/d.Seeks + bytes/d.Rate) * float64(time.Second))
}

// Reach returns how long the arm takes to get gap bytes further on, and whether that takes a seek.
// The platter turns past a short gap.
func (d Disk) Reach(gap int64) (_ time.Duration, seek bool) {
	if turn := d.Time(0, float64(gap)); gap >= 0 && turn < d.Time(1, 0) {
		return turn, false
	}
	return d.Time(1, 0), true
}

// Burst is how long other work, such as the proofs of one shelf, holds a disk at a time.
// It was fitted to storms on sixty machines.
const Burst = 500 * time.Millisecond

// UntilBurst draws the time from one burst's arrival to the next, where other work takes a share of a disk's time.
func UntilBurst(share float64) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(Burst) / share)
}
