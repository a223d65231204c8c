package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
)

// Whole reports whether every seat of a group holds all that can be rebuilt. Only
// then are its leftover shelves handed over. Otherwise one liar could take seat
// after seat, have each honest shelf handed over to it, and delete them all.
func Whole(rec *group.Record, holder func(group.HostNum) Holder) bool {
	for i, seat := range rec.Seats {
		if !OwesAny(rec, i) {
			continue
		}
		presence := holder(seat.Host).Presence
		rebuildable := func(offset int64) bool { return seatsWith(rec, offset) >= rec.Code.K }
		if presence == Silent || presence == Gone || InDoubt(rec, i) || slices.ContainsFunc(TroubleOf(rec, i).Holes, rebuildable) {
			return false
		}
	}
	return true
}

// InDoubt reports whether a seat has any trouble other than holes that are known.
func InDoubt(rec *group.Record, index int) bool {
	t := TroubleOf(rec, index)
	return t.Kind != 0 && (t.Kind != group.Holed || len(t.Holes) == 0)
}

func seatsWith(rec *group.Record, offset int64) (n int) {
	for i := range rec.Seats {
		if !Lacks(rec, i, offset) {
			n++
		}
	}
	return n
}

// leftovers is what a planner has learned from hosts that refused a shelf, because
// they still have another of its group. Such a host is drawn last, and must then
// hand that shelf over first.
type leftovers struct {
	of      map[group.ID]map[group.HostNum]leftover
	waiting map[group.ShelfID]bool // the losses for which no other host is free
}

type leftover struct {
	index int
	seen  time.Time
	stuck bool // its handover failed when it was last seen
}

// NoteLeftover records that a move's host has another shelf of the group. If the
// move was to begin by handing that over, the host is passed over for a grace.
func (p *Planner) NoteLeftover(now time.Time, mv *Move, index int) {
	id := mv.Shelf.Group
	if p.leftovers.of[id] == nil {
		p.leftovers.of[id] = map[group.HostNum]leftover{}
	}
	p.leftovers.of[id][mv.To] = leftover{index: index, seen: now, stuck: mv.Leftover != nil}
}

// NoteHandover records that a move's host has handed its other shelf over.
func (p *Planner) NoteHandover(mv *Move) {
	delete(p.leftovers.of[mv.Shelf.Group], mv.To)
	delete(p.leftovers.waiting, mv.Shelf)
}

// AwaitingHandover returns how many lost shelves can go only to a host that has yet
// to hand over another.
func (p *Planner) AwaitingHandover() int { return len(p.leftovers.waiting) }

// Leftover names a shelf that has no seat, and its host.
type Leftover struct {
	Host  group.HostNum
	Shelf group.ShelfID
}

// Blocking returns the leftover shelves that a lost shelf waits for, and whose handover
// has failed. Their groups cannot be whole until they have gone.
func (p *Planner) Blocking() (blocking []Leftover) {
	for lost := range p.leftovers.waiting {
		for host, old := range p.leftovers.of[lost.Group] {
			l := Leftover{host, group.ShelfID{Group: lost.Group, Index: old.index}}
			if old.stuck && !slices.Contains(blocking, l) {
				blocking = append(blocking, l)
			}
		}
	}
	return blocking
}

// prune forgets what was seen before a time, and the waits of needs that were met.
func (l *leftovers) prune(before time.Time, needs []Need) {
	maps.DeleteFunc(l.of, func(_ group.ID, hosts map[group.HostNum]leftover) bool {
		maps.DeleteFunc(hosts, func(_ group.HostNum, old leftover) bool { return old.seen.Before(before) })
		return len(hosts) == 0
	})
	if len(l.waiting) == 0 {
		return
	}
	waiting := map[group.ShelfID]bool{}
	for _, need := range needs {
		if l.waiting[need.Shelf] {
			waiting[need.Shelf] = true
		}
	}
	l.waiting = waiting
}

// blocks reports whether a host is known to have a shelf that keeps another out.
func (l *leftovers) blocks(host group.HostNum, shelf group.ShelfID) bool {
	old, ok := l.of[shelf.Group][host]
	return ok && old.index != shelf.Index
}

// afterHandover looks among the hosts that only a leftover shelf makes unfit. It is
// for when no other is free, so their handover does not wait for a whole group.
func (r *round) afterHandover(need Need, limits placement.Limits, seated []placement.Host, hasRoom func(placement.Host) bool) (mv *Move, exists bool) {
	known := r.leftovers.of[need.Shelf.Group]
	if len(known) == 0 {
		return nil, false
	}
	blocked := func(h placement.Host) bool { return r.leftovers.blocks(h.Num, need.Shelf) && hasRoom(h) }
	if _, ok := r.Pool.Draw(r.rng, limits, seated, blocked); !ok {
		return nil, false
	} else if need.Reason == AtRisk || need.Reason == Misplaced {
		return nil, true // nothing is lost yet, so the handover can wait its turn
	} else if need.Reason != Departing {
		r.leftovers.waiting[need.Shelf] = true
	}
	worthTrying := func(h placement.Host) bool {
		old := known[h.Num]
		return blocked(h) && (!old.stuck || r.now.Sub(old.seen) > r.deadline.Grace())
	}
	if h, ok := r.drawIdle(limits, seated, worthTrying); ok {
		other := &group.ShelfID{Group: need.Shelf.Group, Index: known[h.Num].index}
		return &Move{Need: need, To: h.Num, Limits: limits, Leftover: other}, true
	}
	_, exists = r.Pool.Draw(r.rng, limits, seated, worthTrying)
	return nil, exists
}
