package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Fitness decides when a keeper should give its work to the others. It goes by
// how much of the time the work fails, and not by why.
//
// Time spent failing adds to a balance, and other time takes from it. A keeper is
// unfit from when the balance reaches half a grace until it is back at zero.
type Fitness struct {
	deadline  settings.Deadline
	balance   time.Duration
	unfit     bool
	recovered time.Duration // real; when it was last found fit again
	restUntil time.Duration // real
	lagRest   time.Duration // the length of the last rest for lag
}

// NewFitness returns the fitness of a keeper that has not failed yet.
func NewFitness(d settings.Deadline) *Fitness { return &Fitness{deadline: d} }

// Observe records whether the work failed in the time that elapsed up to now.
func (f *Fitness) Observe(now, elapsed time.Duration, failing bool) {
	if !failing {
		elapsed = -elapsed
	}
	limit, deadline := f.deadline.UnfitAfter(), time.Duration(f.deadline)
	f.balance = min(max(f.balance+elapsed, 0), limit)
	switch {
	case !f.unfit && f.balance == limit:
		// Some problems, such as a slow processor, show only under load. Without
		// this wait such a keeper would hold its share, undone, for half of the time.
		if f.unfit = true; f.recovered != 0 && now-f.recovered < deadline {
			f.restUntil = now + deadline
		}
	case f.unfit && f.balance == 0 && now >= f.restUntil:
		f.unfit, f.recovered = false, now
	}
}

// RestForLag keeps an unfit keeper from its work for a deadline, or for twice as long as the last time, up to a day. With no hosts
// it has no lag, so nothing shows that it is any quicker, and each try leaves its share of the proofs overdue again.
func (f *Fitness) RestForLag(now time.Duration) {
	if now-f.recovered > f.deadline.Day() {
		f.lagRest = 0
	}
	f.lagRest = min(max(2*f.lagRest, time.Duration(f.deadline)), f.deadline.Day())
	f.restUntil = now + f.lagRest
}

// EndRest lets the keeper be fit again as soon as its balance allows.
func (f *Fitness) EndRest() { f.restUntil = 0 }

// Unfit reports whether the keeper should leave its work to others.
func (f *Fitness) Unfit() bool { return f.unfit }
