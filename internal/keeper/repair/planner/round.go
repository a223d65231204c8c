package planner

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// round is one pass of a planner over its queue.
type round struct {
	*Planner
	Swarm
	now         time.Time
	idle        float64         // the weight of the hosts that would take a move
	busy        float64         // and of those that would not, and have one from this planner
	capacity    int             // how many moves they would take in all
	candidates  *placement.Pool // the idle hosts, and some others
	byRoom      []group.HostNum // the pool, the most room first; nil until a shelf has fitted nowhere
	budgets     budgets         // see misses.go
	regions     map[string]int  // answering hosts by region; counted only in a storm
	extras      int             // extra moves that are not late
	lostWaiting int             // shelves that are not extant, and have found no host
	someUnsound bool            // see [Host.unsound]
	started     []*Move
	// inherited holds the rebuilds that hosts are running on an earlier keeper's order.
	inherited map[group.ShelfID]group.HostNum
}

func (p *Planner) newRound(now time.Time, s Swarm) *round {
	r := &round{Planner: p, Swarm: s, now: now, candidates: s.Pool, regions: map[string]int{}, inherited: map[group.ShelfID]group.HostNum{}}
	p.rebuilders = append(p.rebuilders, make([]rebuilder, max(0, len(s.Hosts)-len(p.rebuilders)))...)
	p.speeds.update(now.Add(-p.deadline.SpeedLife()))
	for num := range s.Hosts {
		h, b := &s.Hosts[num], &p.rebuilders[num]
		if b.extra != nil && !b.extra.late(now) {
			r.extras++
		}
		if r.someUnsound = r.someUnsound || h.Member && h.unsound(); !h.answering() {
			continue
		}
		if p.storm {
			r.regions[h.Region]++
		}
		if h.AsOf.After(b.asOf) {
			b.noteStatus(h, s.hasPriority(h), p.deadline.Beat())
		}
		if p.allot(now, b); b.ready(now) {
			r.idle, r.capacity = r.idle+h.Weight, r.capacity+min(b.spare, b.atOnce-b.moves)
		} else if b.moves > 0 {
			r.busy += h.Weight
		}
		for _, order := range h.Orders {
			if past := p.histories[order.Shelf]; past != nil && len(past.moves) > 0 {
				continue
			} else if rec, ours := s.Group(order.Shelf.Group); ours && order.StandsIn(rec) {
				r.inherited[order.Shelf] = h.Num
			}
		}
	}
	return r
}

func (r *round) isIdle(h placement.Host) bool {
	return r.rebuilders[h.Num].ready(r.now) && r.Hosts[h.Num].answering()
}

// drawIdle draws an idle host that ok accepts. It drops the busy hosts from the candidates whenever they
// have most of the weight, so that draws stay cheap as a storm uses the hosts up.
func (s *search) drawIdle(limits placement.Limits, ok func(placement.Host) bool) (placement.Host, bool) {
	r := s.round
	if s.fitsNowhere {
		return placement.Host{}, false
	} else if r.candidates.Weight() > 2*r.idle {
		r.candidates = r.candidates.Only(r.isIdle)
		r.idle = r.candidates.Weight()
	}
	h, found := r.candidates.Draw(r.rng, limits, s.seated, func(h placement.Host) bool { return r.isIdle(h) && ok(h) && s.mayAsk(h.Num) })
	if !found {
		s.cost += budget(searchCost + r.candidates.Len())
	}
	return h, found
}

// assign counts a move against its host. A standby, or a rebuild that the host has already begun, takes no more of its
// spare capacity.
func (r *round) assign(mv *Move, begun bool) {
	b := &r.rebuilders[mv.To]
	if mv.Extra {
		b.extra = mv
		r.extras++
	}
	wasIdle := b.ready(r.now)
	if b.moves++; !begun {
		b.spare, b.asOf = b.spare-1, r.now
		r.capacity--
	}
	mv.sharedBy = b.moves
	if wasIdle && !b.ready(r.now) {
		weight := r.Hosts[mv.To].Weight
		r.idle, r.busy = max(0, r.idle-weight), r.busy+weight
	}
}

// exhausted reports whether the round can draw no more hosts. It can still resume inherited rebuilds.
func (r *round) exhausted() bool {
	return r.capacity <= 0 || r.budgets.fresh.spent() || r.MaxOrders > 0 && len(r.started) >= r.MaxOrders
}

// begunBy returns the host whose earlier rebuild of a shelf is to be resumed, or Vacant.
//
// Once any host has failed the shelf, only a move that this planner drew is resumed. Otherwise hosts that had
// saved up old orders could take turns to stall the repair.
func (r *round) begunBy(h *history) group.HostNum {
	if h.finishedBy != group.Vacant && r.host(h.finishedBy).answering() {
		return h.finishedBy
	} else if num := r.inherited[h.need.Shelf]; (len(h.triedHosts) == 0 || !h.asked) && num != group.Vacant && r.rebuilders[num].mayResume(r.now) {
		return num
	}
	return group.Vacant
}

// formerHolder returns a host that has shown a shelf for a vacant seat, or Vacant. It may have held the seat, with no
// assignment, when the catalog was lost. Like a host with an old order, it gets only the first try.
func (r *round) formerHolder(h *history, rec *group.Record) group.HostNum {
	if h.need.Holder == group.Vacant && !h.asked && len(h.triedHosts) == 0 {
		for _, num := range seats.FaultOf(rec, h.need.Shelf.Index).ExtraSources {
			if r.host(num).answering() && r.rebuilders[num].mayResume(r.now) {
				return num
			}
		}
	}
	return group.Vacant
}

// tryMove starts a move that meets a need, and reports false if the need must wait. A miss is charged to a budget.
func (r *round) tryMove(h *history, rec *group.Record, begun group.HostNum, extra bool, to *budget) bool {
	mv := r.plan(h, rec, begun, extra, to)
	if mv == nil {
		return false
	}
	if !mv.Beside {
		delete(r.strays.waiting, mv.Shelf)
	}
	if !mv.Extant && !extra {
		r.lostMoves++
	}
	if mv.To == h.finishedBy {
		h.finishedBy = group.Vacant
	}
	if to := r.host(mv.To); (to.Slow || to.unheard()) && mv.Reason == seats.Lost && mv.To != mv.Holder {
		mv.MayBeDone = mv.Resumed || h.tried(mv.To)
		r.saveTried(h, rec, mv.To) // It may outlast this keeper.
	}
	r.assign(mv, mv.To == begun || mv.Standby)
	r.start(h, mv)
	r.started = append(r.started, mv)
	return true
}

// plan returns a move that meets a need, or nil if the need must wait. begun
// is a host that has begun on the shelf by an earlier order, if there is one.
func (r *round) plan(h *history, rec *group.Record, begun group.HostNum, extra bool, to *budget) *Move {
	need := h.need
	if r.now.Before(h.retryAt) || r.exhausted() && begun == group.Vacant {
		return nil
	}
	lastSources, beside := r.onLastSources(need, rec), extra && len(h.moves) > 0
	if !beside && begun == group.Vacant && (r.yieldsToLost(h) || r.leavesHostsIdle(h) || r.yieldsToOtherKeepers(h) || r.storm && r.awaitsHelpers(need, rec) ||
		lastSources && r.sourcesAreBusy(h, rec)) {
		return nil
	}
	s := r.newSearch(h, rec, begun, extra)
	mv := s.choose()
	if s.charge(to, mv != nil); mv == nil {
		return nil
	}
	turn := r.turn(need, rec)
	mv.Extra, mv.Limit, mv.began, mv.due = extra, maxTurns*turn, r.now, r.now.Add(turn)
	mv.Yields, mv.hostFree = extra || r.followsLost(h), r.host(mv.To).Free
	mv.standsIn = mv.To != mv.Holder && !r.host(mv.To).suits(rec.Code, need.Shelf.Index)
	mv.turn, mv.timed = turn, !extra && !lastSources && mv.To != begun && mv.To != mv.Holder
	mv.showTime = forecast.TransferTime(min(unshownBytes, float64(need.Bytes)*rec.Code.RepairCost()), float64(r.Link)/2)
	mv.lowRisk = need.Reason == seats.Departing || need.Reason == seats.Holed && seats.OnlyPartialHoles(rec, need.Shelf.Index)
	mv.fixedLimit = need.Reason == seats.Misplaced // It has no steps, so a liar would keep it.
	if mv.Standby {
		mv.due, mv.timed = r.now.Add(r.deadline.Move()), false
	} else if lastSources && beside {
		mv.Limit, mv.fixedLimit = turn, true
	} else if lastSources && r.maxReaders(need, rec) == 1 {
		mv.bottleneck = r.bottleneckOf(need, rec).host
		r.soleReaders[mv.bottleneck] = mv
	}
	if need.Reason == seats.AtRisk { // It cannot take the seat before the grace is over.
		mv.due = later(mv.due, r.now.Add(r.deadline.Grace()+r.deadline.Move()))
	}
	return mv
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// yieldsToLost reports whether an extant shelf should wait, and leave the links to lost shelves. Those fill
// the links for a while even after the last has begun. Daily churn keeps far fewer than half the hosts
// busy, so it never makes an extant shelf wait. A shelf that counts as lost, as its holder fails its readers,
// waits for as long as its deadline allows. Any other has no deadline, and waits until the storm is over.
func (r *round) yieldsToLost(h *history) bool {
	mayWait := r.storm
	if h.need.Reason == seats.Lost {
		mayWait = max(r.now.Sub(h.since), r.now.Sub(time.UnixMilli(h.need.SinceMS))) < r.deadline.ExtantWait()
	}
	manyLost := r.Pool.Len() / 2
	if r.storm { // Its last shelves decide the heal time, and would share their helpers with a new rebuild on every host.
		manyLost = r.Pool.Len() / 8
	}
	return h.need.Extant && mayWait && !h.need.Endangered && r.lostMoves*max(r.Planners, 1) > manyLost
}

// leavesHostsIdle reports whether an extant shelf must leave the last eighth of the hosts to a storm's lost shelves. Else all hosts
// would begin long rebuilds just as those end, and one of them that then needed another host would have to wait.
func (r *round) leavesHostsIdle(h *history) bool {
	return r.storm && h.need.Extant && !h.need.Endangered && !h.asked && r.lostMoves+r.lostWaiting > 0 && r.idle < (r.idle+r.busy)/8
}

// followsLost reports whether an extant shelf that can wait no longer should still yield on the links. It does if a storm's
// lost shelves have all begun. They then end sooner, and it ends no later, as the links have the same bytes to carry.
func (r *round) followsLost(h *history) bool {
	return r.storm && h.need.Extant && !h.need.Endangered && !h.asked && r.lostMoves > 0 && r.lostWaiting == 0
}

// awaitsHelpers reports whether a need should wait for others of its group. With
// fewer than d helpers a shelf costs k blocks, over four times the bytes. In a storm
// only as many are rebuilt that way as it takes to have d again. A group that is down to k slots
// does not wait, as a rebuilt shelf is no helper until it has its seat, which may take a grace.
func (r *round) awaitsHelpers(need seats.Need, rec *group.Record) bool {
	if rec.Code.D == rec.Code.K || need.Reason == seats.Departing || need.Margin <= 0 {
		return false
	}
	helpers, coming, moves := 0, 0, r.movesIn[rec.ID]
	for i, seat := range rec.Seats {
		if r.host(seat.Host).helps() && seats.FaultOf(rec, i).Kind != group.Lost {
			if helpers++; helpers == rec.Code.D {
				return false
			}
		} else if _, moving := r.onTimeMove(moves, i); moving {
			coming++
		}
	}
	return helpers+coming >= rec.Code.D
}

// inFailingRegion reports whether a host shares a region with a holder that has just vanished in a storm,
// and so may be the next to go. A region with a quarter of the swarm is too large to avoid.
func (r *round) inFailingRegion(h placement.Host, need seats.Need) bool {
	holder := r.host(need.Holder)
	return r.storm && !holder.Reachable && h.Region == holder.Region && 4*r.regions[h.Region] < r.Pool.Len()
}
