package volunteer

import "time"

// Watch tells how long a leaving host has made no progress.
type Watch struct {
	seen  map[workLeft]bool
	since time.Time
}

// workLeft is what a host must be rid of before it is safe to switch off.
type workLeft struct{ seats, needed, shelves int }

// Stalled takes in a report, and returns the time since the last one that showed progress. Only work left that has not been
// seen before counts, since keepers that come and go change the report back and forth while nothing moves.
func (w *Watch) Stalled(now time.Time, r Report) time.Duration {
	if w.seen == nil {
		w.seen, w.since = map[workLeft]bool{}, now
	}
	if a := r.Account; a != nil {
		if left := (workLeft{a.Seats, a.Needed, r.Shelves}); !w.seen[left] {
			w.seen[left], w.since = true, now
		}
	}
	return now.Sub(w.since)
}
