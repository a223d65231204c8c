package gather

import (
	"sync/atomic"
	"time"
)

// vigil watches a rebuild as its keeper does, who abandons the whole shelf once
// it has stood still for the grace. A file that nobody has would bring that about,
// as each silent source is tried in turn. So the rebuild first asks all of them at
// once, and then does without them. A nil vigil never runs out.
type vigil struct {
	grace time.Duration
	born  time.Time
	bytes atomic.Int64
	moved atomic.Int64 // nanoseconds from born to the latest stride
}

// stride is the bytes, from all sources together, that count as moving. A trickle does not.
const stride = 4 << 10

func newVigil(grace time.Duration) *vigil {
	if grace == 0 {
		return nil
	}
	return &vigil{grace: grace, born: time.Now()}
}

func (v *vigil) count(bytes int) {
	if v != nil && v.bytes.Add(int64(bytes))%stride < int64(bytes) {
		v.moved.Store(int64(time.Since(v.born)))
	}
}

// still reports whether the rebuild has not moved for so many quarters of the
// grace, besides some time in which we ourselves were not running.
func (v *vigil) still(quarters, paused time.Duration) bool {
	return v != nil && time.Since(v.born)-time.Duration(v.moved.Load()) > v.grace/4*quarters+paused
}

// desperate reports whether it is time to ask every source that is left.
func (v *vigil) desperate(paused time.Duration) bool { return v.still(1, paused) }

// outwaited reports whether it is time to give up on a request.
func (v *vigil) outwaited(p progress, paused time.Duration) bool {
	return v.still(2, paused) && p.age > v.grace/4+paused
}
