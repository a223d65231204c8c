// Package delay tells the part of a round trip that was spent waiting from the part that the path always takes.
package delay

import "time"

// life is how long a shortest round trip is remembered, since routes change.
const life = 10 * time.Minute

// Least is the shortest of some times, over the last ten to twenty minutes.
type Least struct {
	now, before time.Duration
	since       time.Time
}

// Excess notes a time, and returns by how much it is over the least.
func (l *Least) Excess(d time.Duration) time.Duration {
	if l.since.IsZero() {
		*l = Least{d, d, time.Now()}
	} else if time.Since(l.since) > life {
		*l = Least{d, l.now, time.Now()}
	}
	l.now = min(l.now, d)
	return d - min(l.now, l.before)
}
