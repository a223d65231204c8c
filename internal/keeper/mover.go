package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// mover lets the planner be shared by the moves that it has started.
type mover struct {
	kick    chan struct{}
	stormed atomic.Int64 // when the backlog was last that of a storm, by the steady clock

	awaitingHandover atomic.Int64 // the planner's count, for reports, which must not wait for its lock

	mu      sync.Mutex
	planner *repair.Planner
}

func (m *mover) init(d settings.Deadline) {
	m.kick, m.planner = make(chan struct{}, 1), repair.NewPlanner(d, secret)
}

func (m *mover) wake() {
	select {
	case m.kick <- struct{}{}:
	default:
	}
}

// keepRepairing works out what is needed every so often, and hands it out
// whenever a host may have come free. In a great storm both are slow, and must
// leave time for the moves themselves.
func (k *Keeper) keepRepairing(ctx context.Context) {
	ticker := time.NewTicker(k.tick())
	defer ticker.Stop()
	var queue []repair.Need
	var nextPlan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-k.mover.kick:
		}
		v := k.view.Load()
		// Until the hosts have shown their shelves, a seat may only seem to be lost.
		if v.Session == 0 || !v.Surveyed {
			continue
		}
		if began := time.Now(); began.After(nextPlan) {
			queue = k.plan(v)
			nextPlan = time.Now().Add(max(k.tick()/2, k.restAfter(time.Since(began))))
		}
		began := time.Now()
		queue = k.dispatch(v, queue)
		time.Sleep(min(4*time.Since(began), k.tick()))
	}
}

// needs returns all the work that the swarm's groups need, ours or not.
func (k *Keeper) needs(v *census.View) []repair.Need {
	needs, _ := k.needsAmong(v, func(group.ID) bool { return true })
	return needs
}

// needsAmong returns the work that some groups need, and the bytes of all the
// shelves that need any, which are much quicker to sum than to list.
func (k *Keeper) needsAmong(v *census.View, wanted func(group.ID) bool) (needs []repair.Need, backlog int64) {
	troubled := k.ledger.troubledGroups()
	for id := range troubled {
		if rec, ok := k.catalog.Group(id); ok {
			all := repair.Needs(rec, v.Holder)
			if backlog += int64(len(all)) * rec.Contents.Span; wanted(id) {
				needs = append(needs, all...)
			}
		}
	}
	for i := range v.Hosts {
		num := group.HostNum(i)
		holder := v.Holder(num)
		if num == group.Vacant || holder.Presence == repair.Here && holder.Shed == 0 {
			continue
		}
		for _, rec := range k.catalog.RecordsOf(num) {
			if troubled[rec.ID] || holder.Keeps(rec.ID) {
				continue
			}
			if backlog += rec.Contents.Span; !wanted(rec.ID) {
				continue
			}
			// A group is met once for each absent holder, and counted at the first.
			if first := slices.IndexFunc(rec.Seats, func(s group.Seat) bool { return !v.Holder(s.Host).Keeps(rec.ID) }); rec.Seats[first].Host == num {
				needs = append(needs, repair.Needs(rec, v.Holder)...)
			}
		}
	}
	return needs, backlog
}

// plan returns our share of the needs, in the order in which to meet them.
func (k *Keeper) plan(v *census.View) []repair.Need {
	needs, backlog := k.needsAmong(v, v.Ours)
	early := repair.Early(k.deadline, repair.Floor(k.cfg.Settings.Code, backlog, v.Capacity.Links))
	if early {
		k.mover.stormed.Store(int64(k.steady()))
	}
	k.startRetiring(needs)
	needs = append(needs, k.misplaced(v)...)
	k.mover.mu.Lock()
	defer k.mover.mu.Unlock()
	return k.mover.planner.Queue(time.Now(), needs, early)
}

// dispatch starts what moves it can, and returns the rest of the queue.
func (k *Keeper) dispatch(v *census.View, queue []repair.Need) []repair.Need {
	swarm := v.Swarm
	swarm.Planner, swarm.Planners = slices.Index(v.Working, v.Self), len(v.Working)
	swarm.Group = func(id group.ID) (*group.Record, bool) {
		if !v.Ours(id) {
			return nil, false
		}
		rec, ok := k.catalog.Group(id)
		return rec, ok && !orphaned(rec, v.Keepers)
	}
	k.mover.mu.Lock()
	defer k.mover.mu.Unlock()
	moves, rest := k.mover.planner.Dispatch(time.Now(), swarm, queue)
	k.mover.awaitingHandover.Store(int64(k.mover.planner.AwaitingHandover()))
	for _, planned := range moves {
		mv := &move{Move: planned, to: v.Host(planned.To).Record}
		k.chores.spawn(func(ctx context.Context) { k.ended(mv, k.move(ctx, mv)) })
	}
	return rest
}

// release frees a move's host for another, and takes its word on how many.
func (m *mover) release(mv *move, spare int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.planner.Release(time.Now(), mv.Move, spare)
	m.wake()
}

func (m *mover) blocking() []repair.Leftover {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.planner.Blocking()
}

func (k *Keeper) ended(mv *move, err error) {
	if k.fitness.noteWork(err); err != nil {
		k.do(linksChore, nil, k.checkLinks)
	}
	how := endingOf(err)
	k.mover.mu.Lock()
	if index, occupied := wire.OtherShelf(err); occupied {
		k.mover.planner.NoteLeftover(time.Now(), mv.Move, index)
	}
	tries := k.mover.planner.End(time.Now(), mv.Move, how)
	k.mover.mu.Unlock()
	k.mover.wake()
	if how > repair.CalledOff {
		k.log.Warn("shelf not healed", "group", mv.Shelf.Group, "index", mv.Shelf.Index, "host", mv.to.Peer.ID.Short(), "tries", tries, "error", err)
	}
}

func endingOf(err error) repair.Ending {
	_, occupied := wire.OtherShelf(err)
	switch {
	case err == nil:
		return repair.Healed
	case errors.Is(err, errCalledOff) || wire.CodeOf(err) == wire.Busy || occupied:
		return repair.CalledOff
	case errors.Is(err, errFalseHoles) || errors.Is(err, errStalledMend):
		return repair.Refuted
	case errors.Is(err, errHoles) || errors.Is(err, errPlaceTaken):
		return repair.Unhealed
	case errors.Is(err, errAbandoned):
		return repair.Abandoned
	}
	return repair.Hindered
}
