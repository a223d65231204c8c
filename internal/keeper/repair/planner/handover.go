package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// strays is what a planner has learned from hosts that refused a shelf, because
// they still have another of its group. Such a host is drawn last. It keeps
// both, since no shelf is handed over while its group lacks a seat.
type strays struct {
	of      map[group.ID]map[group.HostNum]stray
	waiting map[group.ShelfID]bool  // lost shelves that can go only to such a host
	beside  map[group.ShelfID]stray // for a seat that was lately given to such a host, its other shelf
}

type stray struct {
	index int
	seen  time.Time
	stuck bool // the host refused even to keep both shelves
}

// NoteStray records that a move's host has another shelf of the group. If the
// move allowed for that, the host is passed over for a grace.
func (p *Planner) NoteStray(now time.Time, mv *Move, index int) {
	id := mv.Shelf.Group
	if p.strays.of[id] == nil {
		p.strays.of[id] = map[group.HostNum]stray{}
	}
	p.strays.of[id][mv.To] = stray{index: index, seen: now, stuck: mv.Beside}
}

// NoteBeside records that a move's host has taken its order, beside its other shelf.
func (p *Planner) NoteBeside(mv *Move) {
	delete(p.strays.of[mv.Shelf.Group], mv.To)
	delete(p.strays.waiting, mv.Shelf)
}

// AwaitingHandover returns how many lost shelves can go only to a host that has yet
// to hand over another.
func (p *Planner) AwaitingHandover() int { return len(p.strays.waiting) }

// prune forgets what was seen before a time, and the waits of needs that were met.
func (l *strays) prune(before time.Time, needs []seats.Need) {
	maps.DeleteFunc(l.of, func(_ group.ID, hosts map[group.HostNum]stray) bool {
		maps.DeleteFunc(hosts, func(_ group.HostNum, old stray) bool { return old.seen.Before(before) })
		return len(hosts) == 0
	})
	maps.DeleteFunc(l.beside, func(_ group.ShelfID, old stray) bool { return old.seen.Before(before) })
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
func (l *strays) blocks(host group.HostNum, shelf group.ShelfID) bool {
	old, ok := l.of[shelf.Group][host]
	return ok && old.index != shelf.Index
}

// closesRing reports whether a host's stray would come to wait for itself, if the host took a seat. A shelf
// that is rebuilt beside a stray is no successor until that stray has gone, so none in a ring is ever handed over.
func (l *strays) closesRing(host group.HostNum, seat group.ShelfID) bool {
	old, ok := l.of[seat.Group][host]
	for range len(l.beside) {
		if !ok || old.index == seat.Index {
			break
		} else if old, ok = l.beside[group.ShelfID{Group: seat.Group, Index: old.index}]; ok && old.index == seat.Index {
			return true
		}
	}
	return false
}

// besideStray looks for a host that is ruled out only by its stray shelf. exists reports whether there is such a host
// to wait for. It is a last resort, since the new shelf is no successor until the stray has gone.
func (s *search) besideStray(limits placement.Limits) (mv *Move, exists bool) {
	need := s.need
	known := s.strays.of[need.Shelf.Group]
	if len(known) == 0 {
		return nil, false
	}
	blocked := func(h placement.Host) bool { return s.strays.blocks(h.Num, need.Shelf) && s.hasRoom(h) }
	if !s.exists(limits, blocked) {
		return nil, false
	} else if need.Reason == seats.AtRisk || need.Reason == seats.Misplaced {
		return nil, true // nothing is lost yet, so the handover can wait its turn
	} else if need.Reason == seats.Departing && s.rec.SecondDraws.Due.Has(need.Shelf.Index) {
		s.strays.waiting[need.Shelf] = true
		return nil, true // The seat moves only to have a holder that can be a successor.
	} else if need.Reason != seats.Departing {
		s.strays.waiting[need.Shelf] = true
	}
	worthTrying := func(h placement.Host) bool {
		old := known[h.Num]
		return blocked(h) && (!old.stuck || s.now.Sub(old.seen) > s.deadline.Grace())
	}
	closesRing := func(num group.HostNum) bool { return s.strays.closesRing(num, need.Shelf) }
	kinds := []func(placement.Host) bool{worthTrying}
	if slices.ContainsFunc(slices.Collect(maps.Keys(known)), closesRing) { // Such a host is drawn last.
		kinds = slices.Insert(kinds, 0, func(h placement.Host) bool { return worthTrying(h) && !closesRing(h.Num) })
	}
	for _, kind := range kinds {
		if h, ok := s.drawIdle(limits, kind); ok {
			s.strays.beside[need.Shelf] = stray{index: known[h.Num].index, seen: s.now}
			return &Move{Need: need, To: h.Num, Limits: limits, Beside: true}, true
		}
	}
	return nil, s.exists(limits, worthTrying)
}
