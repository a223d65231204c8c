package model

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// planningPause is how long a keeper lets its queue age for each seat in the
// backlog: it plans for a tenth of its time, at about four microseconds a seat.
const planningPause = 40 * time.Microsecond

// keeper runs a planner for its share of the groups, as package keeper does.
type keeper struct {
	*world
	number   int
	planner  *planner.Planner
	faulty   []int // groups
	queue    []seats.Need
	nextPlan time.Duration

	planned []*planner.Move // and not yet ordered
	moves   []move
}

// move is a move under way.
type move struct {
	*planner.Move
	rebuild
	seat      seat
	order     uint32
	began     time.Duration
	fromTrash bool
	ended     bool
	how       planner.Ending
}

func newKeeper(w *world, number int) *keeper {
	return &keeper{world: w, number: number, planner: planner.New(w.deadline, rand.New(rand.NewPCG(w.Seed, uint64(1+number))))}
}

func (w *world) holder(num group.HostNum) seats.Holder { return w.holders[num] }

func (w *world) record(id group.ID) (*group.Record, bool) {
	return &w.groups[numberOf(id)].Record, true
}

func (k *keeper) dispatch() {
	if k.now >= k.nextPlan {
		k.plan()
	}
	swarm := k.swarm
	swarm.Group, swarm.Link = k.record, k.Link.BytesPerSecond()
	swarm.Standbys = k.standbysOf
	if k.storm.raging() {
		swarm.Planner, swarm.Planners = k.number, k.Keepers
	}
	k.planned, k.queue = k.planner.Dispatch(k.wallTime(), swarm, k.queue)
}

func (k *keeper) plan() {
	needs := k.queue[:0]
	slices.Sort(k.faulty) // into the order of memory
	k.faulty = slices.DeleteFunc(k.faulty, func(number int) bool {
		g := &k.groups[number]
		if g.listed = k.worthPlanning(g); g.listed {
			moving := func(n seats.Need) bool { return g.moving&seatOf(n.Shelf).bit() != 0 }
			needs = append(needs, slices.DeleteFunc(seats.Needs(&g.Record, k.holder), moving)...)
		}
		return !g.listed
	})
	k.queue = k.planner.Queue(k.wallTime(), needs, k.early)
	k.nextPlan = k.now + time.Duration(k.backlog)*planningPause
}

// order puts the planned moves to their hosts, which may have taken another
// keeper's since they last spoke.
func (k *keeper) order() {
	for _, planned := range k.planned {
		s, to := seatOf(planned.Shelf), k.hosts[planned.To]
		g := &k.groups[s.group()]
		k.stir(to)
		if busy := !planned.Standby && k.spare(to.num) == 0; busy || g.wanting&s.bit() == 0 {
			k.planner.End(k.wallTime(), planned, planner.Refused)
			k.report.Refused++
			continue
		}
		g.moving |= s.bit()
		mv := move{Move: planned, seat: s, order: g.Version, began: k.now}
		if _, has := to.trash.since[s]; has { // It checks the shelf, which costs its disk about what a write does.
			k.links[to.num].written += float64(k.ShelfSize)
			mv.fromTrash = true
		} else {
			mv.rebuild = k.begin(s, to.num)
		}
		k.moves = append(k.moves, mv)
	}
}

// collect ends the moves that can end, and writes the records.
func (k *keeper) collect() {
	for i := range k.moves {
		mv := &k.moves[i]
		if mv.owed == 0 {
			k.planner.Release(k.wallTime(), mv.Move, k.spare(mv.To))
		}
		if mv.how, mv.ended = k.outcome(mv); mv.ended {
			k.planner.End(k.wallTime(), mv.Move, mv.how)
		}
	}
}

func (k *keeper) outcome(mv *move) (how planner.Ending, ended bool) {
	g := &k.groups[mv.seat.group()]
	switch {
	case g.wanting&mv.seat.bit() == 0:
		return planner.Cancelled, true
	case !k.swarm.Hosts[mv.To].Reachable:
		return planner.Abandoned, true
	case mv.owed > 0:
		return planner.Abandoned, k.now-mv.began > mv.Limit
	case g.lost&mv.seat.bit() == 0 || k.links[mv.To].rate == 0:
		return 0, false // It waits out the grace, or for its first proof.
	}
	return k.swap(&g.Record, mv), true
}

func (k *keeper) swap(rec *group.Record, mv *move) planner.Ending {
	needs, to := seats.Needs(rec, k.holder), k.swarm.Hosts[mv.To]
	i := slices.IndexFunc(needs, func(n seats.Need) bool { return n.Shelf == mv.Shelf })
	switch {
	case i < 0 || !mv.Meets(needs[i]):
		return planner.Cancelled
	case !to.Member:
		return planner.Abandoned
	case mv.To != mv.Holder && !mv.Limits.Admits(k.swarm.Seated(rec, mv.Shelf.Index), to.Host):
		return planner.Interrupted
	}
	rec.Version++
	if swapped, _ := seats.Swap(rec, seats.Rebuilt{Index: mv.Shelf.Index, Host: mv.To, Order: mv.order}, needs[i]); !swapped {
		return planner.Interrupted
	}
	return planner.Healed
}

// settle passes on to the hosts what [keeper.collect] has decided.
func (k *keeper) settle() {
	kept := k.moves[:0]
	for _, mv := range k.moves {
		if mv.ended && mv.owed > 0 {
			k.stop(&mv.rebuild)
		}
		k.stir(k.hosts[mv.To])
		if !mv.ended {
			kept = append(kept, mv)
			continue
		}
		k.groups[mv.seat.group()].moving &^= mv.seat.bit()
		if mv.how == planner.Healed {
			if mv.fromTrash && k.measuring() {
				k.report.Reseated++
			}
			k.changeHands(mv.seat, k.hosts[mv.Holder], k.hosts[mv.To])
		} else {
			k.report.Wasted++
			k.list(mv.seat.group())
		}
	}
	k.moves = kept
}

// changeHands gives a seat to the host that has rebuilt its shelf.
func (w *world) changeHands(s seat, from, to *host) {
	if w.noteMove(s, from) {
		w.absent[s.group()]--
	}
	if _, dropped := from.dropped[s]; !dropped && !from.left && from != to {
		w.displace(from, s)
	}
	w.untrash(to, s)
	delete(from.dropped, s)
	w.groups[s.group()].dropped &^= s.bit()
	w.hold(from, -1)
	w.stir(from)
	w.give(s, to)
	w.review(s, w.holders[to.num].Presence)
}
