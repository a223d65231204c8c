package repair

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
)

// A round ends once its fruitless searches for an idle host have cost maxSearch,
// a few milliseconds. Otherwise a handful of idle hosts that suit nobody would
// be offered each of a storm's million needs. The unit is a look at one host.
const (
	maxSearch  = 1 << 18
	searchCost = 64 // besides the hosts looked at
)

// round is one pass of a planner over its queue.
type round struct {
	*Planner
	Swarm
	now      time.Time
	idle     float64         // the weight of the hosts that would take a move
	capacity int             // how many they would take in all
	among    *placement.Pool // the idle hosts, and some others
	searched int
	regions  map[string]int // their hosts that are answering; counted only in a storm
	// unfollowed holds the rebuilds that some earlier keeper ordered.
	unfollowed map[group.ShelfID]group.HostNum
}

func (p *Planner) newRound(now time.Time, s Swarm) *round {
	r := &round{Planner: p, Swarm: s, now: now, among: s.Pool, regions: map[string]int{}, unfollowed: map[group.ShelfID]group.HostNum{}}
	p.builders = append(p.builders, make([]builder, max(0, len(s.Hosts)-len(p.builders)))...)
	for num := range s.Hosts {
		h, b := &s.Hosts[num], &p.builders[num]
		if !h.answering() {
			continue
		}
		if p.storm {
			r.regions[h.Region]++
		}
		if h.AsOf.After(b.asOf) {
			b.hear(h, s.firstCall(h), p.deadline.Beat())
		}
		if b.ready(now) {
			r.idle, r.capacity = r.idle+h.Weight, r.capacity+min(b.spare, maxMovesPerHost-b.moves)
		}
		for _, order := range h.Orders {
			if _, followed := p.moving[order.Shelf]; followed {
				continue
			} else if rec, ours := s.Group(order.Shelf.Group); ours && order.StandsIn(rec) {
				r.unfollowed[order.Shelf] = h.Num
			}
		}
	}
	return r
}

func (r *round) isIdle(h placement.Host) bool {
	return r.builders[h.Num].ready(r.now) && r.Hosts[h.Num].answering()
}

// drawIdle keeps draws cheap as a storm uses the hosts up, by leaving the busy
// ones out whenever they have most of the weight.
func (r *round) drawIdle(limits placement.Limits, seated []placement.Host, ok func(placement.Host) bool) (placement.Host, bool) {
	if r.among.Weight() > 2*r.idle {
		r.among = r.among.Only(r.isIdle)
		r.idle = r.among.Weight()
	}
	h, found := r.among.Draw(r.rng, limits, seated, func(h placement.Host) bool { return r.isIdle(h) && ok(h) })
	if !found {
		r.searched += searchCost + r.among.Len()
	}
	return h, found
}

// assign counts a move against its host. One that it has begun takes no more of its link.
func (r *round) assign(to group.HostNum, begun bool) {
	b := &r.builders[to]
	wasIdle := b.ready(r.now)
	if b.moves++; !begun {
		b.spare, b.asOf = b.spare-1, r.now
		r.capacity--
	}
	if wasIdle && !b.ready(r.now) {
		r.idle = max(0, r.idle-r.Hosts[to].Weight)
	}
}

// spent reports whether the round can start no more moves of its own choosing.
func (r *round) spent() bool { return r.capacity <= 0 || r.searched > maxSearch }

// plan returns the move that meets a need, or nil if the need must wait. begun
// is a host that has begun on the shelf by an earlier order, if there is one.
func (r *round) plan(need Need, begun group.HostNum) *Move {
	index, past := need.Shelf.Index, r.past(need)
	// Once a host has failed the shelf the next is drawn, or hosts that had saved
	// up old orders could take turns to sit on it.
	if begun != group.Vacant && (!r.builders[begun].trusted(r.now) || len(past.hosts) > 0) {
		begun = group.Vacant
	}
	if r.now.Before(past.until) || r.spent() && begun == group.Vacant {
		return nil
	}
	rec, ok := r.Group(need.Shelf.Group)
	if !ok || index >= len(rec.Seats) || rec.Seats[index].Host != need.Holder || !r.canRebuild(rec, index) {
		return nil
	}
	if r.storm && (r.yields(need) || r.awaitsHelpers(need, rec)) || begun == group.Vacant && r.awaitsSources(need, rec) {
		return nil
	}
	holder := r.host(need.Holder)
	// Holes are the holder's to fill, and nobody else's if too few slots are left. Nor
	// if they are of partial files, which other hosts may have added so that it would fail.
	if need.Reason != Holed || need.Margin >= 0 && !OnlyPartialHoles(rec, need.Shelf.Index) && r.holderHasFailed(need) {
		if mv, exists := r.elsewhere(need, rec, begun); exists || need.Reason == Misplaced {
			return mv
		}
	}
	if holder.answering() && (begun == holder.Num || r.builders[holder.Num].free()) {
		return &Move{Need: need, To: holder.Num}
	}
	return nil
}

// yields reports whether an extant shelf should leave the links to lost ones. The
// last of a storm's fill them for a while after they have all begun. Daily churn
// keeps far fewer than half the hosts busy, and so starves nothing.
func (r *round) yields(need Need) bool {
	return need.Extant && !need.Endangered && 2*r.urgent*max(r.Planners, 1) > r.Pool.Len()
}

// awaitsHelpers reports whether a need should wait for others of its group. With
// fewer than d helpers a shelf costs k blocks, over four times the bytes. In a storm
// only as many are rebuilt that way as it takes to have d again.
func (r *round) awaitsHelpers(need Need, rec *group.Record) bool {
	if rec.Code.D == rec.Code.K || need.Reason == Departing {
		return false
	}
	helpers, coming := 0, 0
	for i, seat := range rec.Seats {
		if _, moving := r.moving[group.ShelfID{Group: rec.ID, Index: i}]; r.host(seat.Host).helps() && TroubleOf(rec, i).Kind != group.Lost {
			helpers++
		} else if moving {
			coming++
		}
	}
	return helpers < rec.Code.D && helpers+coming >= rec.Code.D
}

// maxOnLastSources is how many rebuilds may read from a group's last k sources at once.
// It is two so that no one new host can keep the group waiting.
const maxOnLastSources = 2

// awaitsSources reports whether a need should wait because its group has no source to
// spare. Every rebuild then reads a whole shelf from each source, and the slowest sets
// the pace. Together they would fill its link, shut out its readers and proofs, and all
// finish last. Once a few have finished, the others can do without it.
func (r *round) awaitsSources(need Need, rec *group.Record) bool {
	if need.Extant || r.QuickSources(rec) > rec.Code.K {
		return false
	}
	reading := 0
	for i := range rec.Seats {
		if mv := r.moving[group.ShelfID{Group: rec.ID, Index: i}]; mv != nil && !mv.released && !mv.Extant && mv.Reason != Holed {
			reading++
		}
	}
	return reading >= maxOnLastSources
}

// failing reports whether a host shares a region with a holder that has just
// vanished in a storm, and so may be the next. A region that is much of the swarm
// cannot be done without.
func (r *round) failing(h placement.Host, need Need) bool {
	holder := r.host(need.Holder)
	return r.storm && !holder.Reachable && h.Region == holder.Region && 4*r.regions[h.Region] < r.Pool.Len()
}

// holderHasFailed reports whether a holder has had its chance to fill its holes:
// it has tried in vain, or has been too busy to for two graces of calm. In a storm
// it is the keepers that keep it busy. Nor does the time count in which it is out of
// reach: the fault may be the keeper's, and a silence is judged on its own.
func (r *round) holderHasFailed(need Need) bool {
	past := r.past(need)
	if past.blame >= maxBlame {
		return true
	}
	if past.until.IsZero() {
		past.until = r.now // its first chance
	}
	if !past.missed.Before(past.until) {
		past.until = past.until.Add(r.now.Sub(past.missed))
	}
	reachable := r.host(need.Holder).Reachable
	if past.missed = r.now; reachable {
		past.missed = time.Time{}
	}
	r.setbacks[need.Shelf] = past
	return reachable && min(r.now.Sub(past.until), r.now.Sub(r.stormAt)) > 2*r.deadline.Grace()
}

// elsewhere looks for a new host. It waits for the best kind that exists, busy
// or not: only the swarm's shape, never its load, makes it settle for less.
func (r *round) elsewhere(need Need, rec *group.Record, begun group.HostNum) (mv *Move, exists bool) {
	seated := r.Seated(rec, need.Shelf.Index)
	for i, seat := range rec.Seats {
		if other, ok := r.moving[group.ShelfID{Group: rec.ID, Index: i}]; ok && other.To != seat.Host {
			if !r.host(seat.Host).Member { // one or the other will have the seat
				seated = slices.DeleteFunc(seated, func(h placement.Host) bool { return h.Num == seat.Host })
			}
			seated = append(seated, r.host(other.To).Host)
		}
	}
	hasRoom := func(h placement.Host) bool { return rec.IndexOf(h.Num) < 0 && r.host(h.Num).Free >= need.Bytes }
	fits := func(h placement.Host) bool { return hasRoom(h) && !r.leftovers.blocks(h.Num, need.Shelf) }
	failed := r.past(need).hosts
	well := func(h placement.Host) bool {
		return fits(h) && !r.host(h.Num).Slow && !slices.Contains(failed, h.Num) && !r.failing(h, need) &&
			!r.now.Before(r.builders[h.Num].lastResort)
	}
	if h := r.host(begun).Host; begun != group.Vacant && well(h) && r.Limits.Admits(seated, h) {
		return &Move{Need: need, To: begun, Limits: r.Limits, Claimed: true}, true
	}
	if len(failed) >= promptTries && need.Reason != Misplaced {
		// If only liars are well placed, a seat in a worse place is better than none.
		untried := func(h placement.Host) bool { return !slices.Contains(failed, h.Num) }
		if mv, exists := r.bestOf(need, rec, seated, well, both(fits, untried), both(hasRoom, untried)); exists {
			return mv, true
		}
	}
	return r.bestOf(need, rec, seated, well, fits, hasRoom)
}

func both(a, b func(placement.Host) bool) func(placement.Host) bool {
	return func(h placement.Host) bool { return a(h) && b(h) }
}

// bestOf draws a host that is well, or else fits, or else has room after a handover,
// and loosens the limits until there is one.
func (r *round) bestOf(need Need, rec *group.Record, seated []placement.Host, well, fits, hasRoom func(placement.Host) bool) (mv *Move, exists bool) {
	limits := r.Limits
	for range rec.Code.N {
		for _, kind := range []func(placement.Host) bool{well, fits} {
			if h, ok := r.drawIdle(limits, seated, kind); ok {
				return &Move{Need: need, To: h.Num, Limits: limits}, true
			} else if _, exists := r.Pool.Draw(r.rng, limits, seated, kind); exists {
				return nil, true
			}
		}
		if mv, exists := r.afterHandover(need, limits, seated, hasRoom); exists {
			return mv, true
		}
		if need.Reason == Misplaced {
			break // it would be no better off
		}
		limits = limits.Loosen()
	}
	return nil, false
}
