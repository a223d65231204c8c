package planner

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// The planner measures how long rebuilds take, from proved shelves and checked progress. The unit is the move's
// turn, so that shelves of different sizes can be compared.

const (
	// maxSamples is how many hosts' latest rebuilds are remembered, and minSamples how many it takes to say what is usual.
	maxSamples = 64
	minSamples = 3
	// calmTurns is how long a rebuild takes on half of a typical link.
	calmTurns = 2.0 / linkSharing
)

// speeds is how long rebuilds have lately taken.
type speeds struct {
	samples []sample  // oldest first, and at most one for a host
	sorted  []float64 // their turns
}

type sample struct {
	host  group.HostNum
	turns float64
	at    time.Time
}

func (s *speeds) add(latest sample) {
	s.samples = slices.DeleteFunc(s.samples, func(old sample) bool { return old.host == latest.host })
	s.samples = append(s.samples[max(0, len(s.samples)+1-maxSamples):], latest)
}

// update forgets the samples from before a time, and sorts the rest.
func (s *speeds) update(from time.Time) {
	s.samples, s.sorted = slices.DeleteFunc(s.samples, func(old sample) bool { return old.at.Before(from) }), s.sorted[:0]
	for _, each := range s.samples {
		s.sorted = append(s.sorted, each.turns)
	}
	slices.Sort(s.sorted)
}

// median returns the turns that a rebuild has lately taken, or zero if too few have been seen.
func (s *speeds) median() float64 { return s.medianDespite(0) }

// medianDespite is [speeds.median], lowered so far that some liars cannot have raised it by working slowly.
func (s *speeds) medianDespite(liars int) float64 {
	n := len(s.sorted)
	if n < max(minSamples, liars+1) {
		return 0
	}
	return s.sorted[min((n-1)/2, n-1-liars)]
}

// usual returns the turns that a rebuild can be expected to take.
func (s *speeds) usual() float64 { return max(calmTurns, s.median()) }

func (mv *Move) turns(n float64) time.Duration { return time.Duration(n * float64(mv.turn)) }

// noteSpeed records that a move had made some part of its shelf by a time.
func (p *Planner) noteSpeed(at time.Time, mv *Move, part float64) {
	if mv.timed {
		p.speeds.add(sample{mv.To, mv.turnsAtPace(at, part), at})
	}
}

// turnsAtPace returns how long the whole move takes, if it has made some part of its shelf by a time.
func (mv *Move) turnsAtPace(at time.Time, part float64) float64 {
	return min(maxTurns, at.Sub(mv.began).Seconds()/max(mv.turns(part).Seconds(), 1e-9))
}
