package gather

import (
	"sync/atomic"
	"time"
)

// vigil watches a rebuild as its keeper does, who abandons the whole shelf once
// it has stood still for the grace. A file that nobody has would bring that about,
// as each silent source is tried in turn. So the rebuild asks a spare, then all of
// them at once, and then does without. A nil vigil never runs out.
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

// still reports whether the rebuild has not moved for an nth of the grace,
// besides some time in which we ourselves were not running.
func (v *vigil) still(nth, paused time.Duration) bool {
	return v != nil && time.Since(v.born)-time.Duration(v.moved.Load()) > v.grace/nth+paused
}

// heldUp reports whether a request is one that the rebuild is standing still for.
func (v *vigil) heldUp(p progress, paused time.Duration) bool {
	return v.still(8, paused) && p.age > v.grace/8+paused
}

// desperate reports whether it is time to ask every source that is left.
func (v *vigil) desperate(paused time.Duration) bool { return v.still(4, paused) }

// outwaited reports whether it is time to give up on a request.
func (v *vigil) outwaited(p progress, paused time.Duration) bool {
	return v.still(2, paused) && p.age > v.grace/4+paused
}
