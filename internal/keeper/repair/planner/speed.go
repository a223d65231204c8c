package planner

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// The planner measures how long rebuilds take, from proved shelves and checked progress. The unit is the move's
// turn, so that shelves of different sizes can be compared. That says when a move is slower than usual, and how many
// moves a host may have. The link and the spare capacity that a host claims can only lower that number.

const (
	// maxSamples is how many hosts' latest rebuilds are remembered, and minSamples how many it takes to say what is usual.
	maxSamples = 64
	minSamples = 3
	// calmTurns is how long a rebuild takes on half of a typical link.
	calmTurns = 2.0 / linkSharing

	// A host may have as many moves as it could finish in slowTimes the usual time, up to maxMovesPerHost.
	// Until it has shown its speed it may have untestedMoves, which is what an honest host begins with.
	slowTimes       = 3
	maxMovesPerHost = 8
	untestedMoves   = 3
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

// noteSpeed records that a move had made some part of its shelf by a time, as the keeper has checked.
func (p *Planner) noteSpeed(at time.Time, mv *Move, part float64) {
	if b := &p.rebuilders[mv.To]; mv.timed {
		p.speeds.add(sample{mv.To, mv.turnsAtPace(at, part), at})
		b.speed, b.speedAt = mv.hostSpeed(at, part), at
	}
}

// noteClaimedSpeed is [Planner.noteSpeed] for the host's own word, which counts only against it.
func (p *Planner) noteClaimedSpeed(now time.Time, mv *Move, part float64) {
	b := &p.rebuilders[mv.To]
	if mv.sharedBy = max(mv.sharedBy, b.moves); now.Sub(mv.began) < max(p.deadline.Move(), mv.turns(p.speeds.median())) {
		return
	}
	if speed := mv.hostSpeed(now, part); p.movesAt(speed) <= b.atOnce && (!b.slow || p.movesAt(speed) == 0) {
		b.speed, b.speedAt = speed, now
	}
}

// allot decides how many moves a host may have at once. It is taken for slower than an
// untested host only in comparison with others, since the cause may lie with the whole swarm.
func (p *Planner) allot(now time.Time, b *rebuilder) {
	moves := untestedMoves
	if now.Sub(b.speedAt) < p.deadline.SpeedLife() && (p.speeds.median() > 0 || p.movesAt(b.speed) > moves) {
		moves = p.movesAt(b.speed)
	}
	b.atOnce, b.slow = max(moves, 1), moves == 0
}

func (p *Planner) movesAt(speed float64) int {
	return int(min(speed*slowTimes*p.speeds.usual(), maxMovesPerHost))
}

// hostSpeed returns how many shelves a move's host makes in a turn, if its other moves are as quick as this one.
func (mv *Move) hostSpeed(at time.Time, part float64) float64 {
	return float64(mv.sharedBy) / mv.turnsAtPace(at, part)
}

// turnsAtPace returns how long the whole move takes, if it has made some part of its shelf by a time.
func (mv *Move) turnsAtPace(at time.Time, part float64) float64 {
	return min(maxTurns, float64(max(at.Sub(mv.began), 1))/float64(max(mv.turns(part), 1)))
}
