package gather

import (
	"sync/atomic"
	"time"
)

// watchdog bounds how long a rebuild makes no progress. A file that no host has would otherwise hold up the
// whole shelf, while each silent source is tried in turn. After an eighth of the grace the rebuild asks a
// spare, after a quarter it asks every source, and after half it does without the file. A nil watchdog
// never fires.
type watchdog struct {
	grace time.Duration
	born  time.Time
	bytes atomic.Int64
	moved atomic.Int64 // nanoseconds from born to the latest progress
}

// progressBytes is how much must arrive to count as progress, so that a trickle does not.
const progressBytes = 4 << 10

func newWatchdog(grace time.Duration) *watchdog {
	if grace == 0 {
		return nil
	}
	return &watchdog{grace: grace, born: time.Now()}
}

func (v *watchdog) count(bytes int) {
	if v != nil && v.bytes.Add(int64(bytes))%progressBytes < int64(bytes) {
		v.moved.Store(int64(time.Since(v.born)))
	}
}

// stalled reports whether the rebuild has made no progress for an nth of the grace, not counting time in
// which our own process was paused.
func (v *watchdog) stalled(nth, paused time.Duration) bool {
	return v != nil && time.Since(v.born)-time.Duration(v.moved.Load()) > v.grace/nth+paused
}

// waitsFor reports whether the rebuild has stalled, and a request is old enough to be the cause.
func (v *watchdog) waitsFor(p progress, paused time.Duration) bool {
	return v.stalled(8, paused) && p.age > v.grace/8+paused
}

// askAll reports whether it is time to ask every source that is left.
func (v *watchdog) askAll(paused time.Duration) bool { return v.stalled(4, paused) }

// givesUpOn reports whether it is time to give up on a request.
func (v *watchdog) givesUpOn(p progress, paused time.Duration) bool {
	return v.stalled(2, paused) && p.age > v.grace/4+paused
}
