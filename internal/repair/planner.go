package repair

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
)

// maxMovesPerHost keeps a host that boasts of its link from drawing every move.
const maxMovesPerHost = 8

// maxBlame is when a holder's holes become another host's to try. A mend that
// leaves holes counts two, or three if the keeper could have filled them or the holder
// stalls its proof. One that is abandoned counts one, as that may have been the keeper's doing.
const maxBlame = 4

const (
	// maxFailed is how many of the hosts that have failed a shelf are remembered.
	maxFailed = 32
	// promptTries is how many hosts may fail a shelf before the next waits a beat.
	// Without that wait, an order that every host refuses would put them all to rest.
	promptTries = 4
)

// Planner matches the shelves that need rebuilding with the hosts that have
// link to spare. Nothing in it need be saved: the needs follow from the
// catalog, and the hosts say what they are already building.
type Planner struct {
	deadline  settings.Deadline
	rng       *rand.Rand
	moving    map[group.ShelfID]*Move // the latest of each shelf; see late.go
	setbacks  map[group.ShelfID]setback
	leftovers leftovers
	builders  []builder // by number
	storm     bool      // as of the last queue
	stormAt   time.Time // when that was last so
	urgent    int       // moves under way of shelves that are not extant
}

// Move is one shelf on its way to one host, which may be its holder.
type Move struct {
	Need
	To     group.HostNum
	Limits placement.Limits // to check again when it takes its seat
	// Claimed means that the host was not drawn now, but has begun by an order
	// that still stands.
	Claimed bool
	// Leftover is another shelf of the group, which the host must hand over first.
	Leftover *group.ShelfID

	released bool
	began    time.Time
}

// Meets reports whether the move is still the answer to what its seat needs. A
// holder that has come back is asked to fill its own holes first.
func (mv *Move) Meets(now Need) bool {
	if (now.Reason == Misplaced) != (mv.Reason == Misplaced) {
		return false
	}
	return now.Holder == mv.Holder && (now.Reason != Holed || mv.Reason == Holed || mv.To == mv.Holder)
}

// setback is the history of a shelf whose rebuilds have not put it right.
type setback struct {
	need  Need // that the last of them was to meet
	count int
	blame int // of the holder, for mending in vain; see maxBlame
	until time.Time
	hosts []group.HostNum // the last maxFailed that failed

	missed time.Time // the last round, if the holder was out of reach in it
}

// past returns the setbacks that bear on a need. A new loss starts with none:
// that a hole could not be filled says nothing of the slots around it, and a
// move that was only wished for must not hold up one that is needed.
func (p *Planner) past(need Need) setback {
	s := p.setbacks[need.Shelf]
	newLoss := need.Reason != Holed && (s.need.Reason == Holed || s.need.Holder != need.Holder)
	if newLoss || s.need.Reason == Misplaced && need.Reason != Misplaced {
		s = setback{}
	}
	s.need = need
	return s
}

// builder is what we know of a host's capacity for rebuilds.
type builder struct {
	spare   int
	asOf    time.Time // its word from before this is out of date
	offered time.Time // since when its word has been that it has some to spare
	moves   int       // that we have given it

	failures   int       // in a row
	shunned    time.Time // until when it gets no new shelf, having failed one
	lastResort time.Time // and until when it gets only those that nobody else can take
}

func (b *builder) trusted(now time.Time) bool {
	return b.moves < maxMovesPerHost && !now.Before(b.shunned)
}
func (b *builder) free() bool               { return b.spare > 0 && b.moves < maxMovesPerHost }
func (b *builder) ready(now time.Time) bool { return b.free() && b.trusted(now) }

// fail backs a host off, four times as long for each failure in a row, up to a day.
// Moves that fail together, as when its link drops, count once.
func (b *builder) fail(now time.Time, d settings.Deadline) {
	if !now.Before(b.shunned) {
		b.failures++
		b.lastResort = now.Add(min(d.Move()<<(2*min(b.failures-1, 5)), d.Day()))
	}
	b.shunned = now.Add(d.Move())
}

// hear takes a host's latest word. Every keeper hears it, and if all answered,
// all but one would be refused. So one has first call on each word, and the
// others take only what has been left unused for two beats.
func (b *builder) hear(h *Host, firstCall bool, beat time.Duration) {
	if h.Spare <= 0 || b.offered.IsZero() || h.AsOf.Sub(b.asOf) > 4*beat {
		b.offered = h.AsOf
	}
	if b.spare, b.asOf = h.Spare, h.AsOf; !firstCall && h.AsOf.Sub(b.offered) < 2*beat {
		b.spare = 0
	}
}

// NewPlanner returns a planner that draws hosts with rng, which must be secret
// outside tests, or a host could arrange to get the groups that it wants.
func NewPlanner(d settings.Deadline, rng *rand.Rand) *Planner {
	return &Planner{
		deadline: d, rng: rng,
		moving: map[group.ShelfID]*Move{}, setbacks: map[group.ShelfID]setback{},
		leftovers: leftovers{of: map[group.ID]map[group.HostNum]leftover{}, waiting: map[group.ShelfID]bool{}},
	}
}

// Queue returns the needs to meet, in order. Those of silent hosts are among
// them only if it is time to start early, or their group is endangered.
func (p *Planner) Queue(now time.Time, needs []Need, early bool) []Need {
	maps.DeleteFunc(p.setbacks, func(_ group.ShelfID, s setback) bool { return now.Sub(s.until) > time.Duration(p.deadline) })
	needs = slices.DeleteFunc(needs, func(n Need) bool { return n.Reason == AtRisk && !early && !n.Endangered })
	p.leftovers.prune(now.Add(-time.Duration(p.deadline)), needs)
	Sort(needs, p.deadline.Grace())
	if p.storm = early; early {
		p.stormAt = now
	}
	return needs
}

// Dispatch returns the moves to start now, and the rest of the queue. Each move
// must be followed by a call of [Planner.End].
func (p *Planner) Dispatch(now time.Time, s Swarm, queue []Need) (moves []*Move, rest []Need) {
	if len(queue) == 0 {
		return nil, nil
	}
	r := p.newRound(now, s)
	rest = queue[:0]
	for i, need := range queue {
		if r.spent() && len(r.unfollowed) == 0 {
			return moves, append(rest, queue[i:]...)
		}
		var mv *Move
		begun := r.unfollowed[need.Shelf]
		delete(r.unfollowed, need.Shelf)
		if earlier, ok := p.moving[need.Shelf]; ok {
			if mv = r.beside(earlier, need); mv == nil {
				continue
			}
		} else if mv = r.plan(need, begun); mv == nil {
			rest = append(rest, need)
			continue
		}
		if mv.Leftover == nil {
			delete(p.leftovers.waiting, need.Shelf)
		}
		r.assign(mv.To, mv.To == begun)
		mv.began = now
		if p.moving[need.Shelf] = mv; !mv.Extant {
			p.urgent++
		}
		moves = append(moves, mv)
	}
	return moves, rest
}

// Release records that a move's host has done its part, and would take spare more.
func (p *Planner) Release(now time.Time, mv *Move, spare int) {
	if b := &p.builders[mv.To]; !mv.released {
		b.moves, b.spare, b.asOf, mv.released = b.moves-1, spare, now, true
		b.offered = time.Time{}
	}
}

// Ending is how a move ended.
type Ending uint8

// The endings.
const (
	Healed    Ending = iota
	CalledOff        // no longer wanted, or its host was busy after all
	Hindered         // by something other than its host
	Unhealed         // its host finished, with holes
	Abandoned        // its host did not finish, or failed its first proof
	Refuted          // its host finished without a slot that the keeper could make, or stalled the proof of a mend
)

// End records how a move went, and returns how many have now failed in a row.
//
// A host's failure backs off that host, and the shelf goes straight to another. The
// shelf itself waits only if the fault may be its own: no host is to blame, or it has
// come back to one that has failed it before.
func (p *Planner) End(now time.Time, mv *Move, how Ending) int {
	p.Release(now, mv, 0) // its next word will tell
	if !mv.Extant {
		p.urgent--
	}
	s, b := p.past(mv.Need), &p.builders[mv.To]
	if p.moving[mv.Shelf] == mv {
		delete(p.moving, mv.Shelf)
	} else if how != Healed {
		return s.count // It was late, and has been counted.
	}
	switch how {
	case Healed:
		delete(p.setbacks, mv.Shelf)
		b.failures, b.lastResort = 0, time.Time{}
		return 0
	case CalledOff:
		return s.count
	}
	s.count++
	wait := backoff(p.deadline, s.count)
	switch hostsFault := how == Abandoned || how == Refuted; {
	case hostsFault && !slices.Contains(s.hosts, mv.To):
		b.fail(now, p.deadline)
		if wait = 0; s.count >= promptTries {
			wait = p.deadline.Beat()
		}
	case hostsFault:
		b.shunned = now.Add(p.deadline.Move())
	case how == Unhealed && (mv.Reason == Holed || mv.To == mv.Holder):
		// It had every source to choose from, so there is no hurry.
		wait = max(wait, min(p.deadline.Grace()*time.Duration(s.count)/4, p.deadline.Grace()))
	}
	if how == Abandoned && mv.To == mv.Holder {
		wait = max(wait, p.deadline.Move()) // or a short outage would use up its tries
	}
	if s.until = now.Add(wait); how != Hindered {
		s.hosts = append(s.hosts[max(0, len(s.hosts)+1-maxFailed):], mv.To)
		s.blame = blameAfter(s.blame, mv, how)
	}
	p.setbacks[mv.Shelf] = s
	return s.count
}

// blameAfter returns the blame of whoever holds a seat after a move that failed.
func blameAfter(blame int, mv *Move, how Ending) int {
	count := map[Ending]int{Abandoned: 1, Unhealed: 2, Refuted: 3}[how]
	switch {
	case mv.To == mv.Holder:
		return blame + count
	case how == Refuted: // It may have the seat now, and then it has one mend.
		return max(blame, count)
	case how == Unhealed: // Another host could do no better.
		return 0
	}
	return blame
}

// backoff returns how long to wait after a shelf's nth failed rebuild. It is
// short at first, as most failures are the new host's. It grows to a grace, so
// that a file that cannot be rebuilt costs little and is never given up.
func backoff(d settings.Deadline, failures int) time.Duration {
	return min(d.Grace(), d.Beat()<<min(failures, 16)/4)
}
