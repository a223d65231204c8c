package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// scheduler guards the planner, which [Service.Run] shares with the moves under way.
type scheduler struct {
	underWay         atomic.Int64
	awaitingHandover atomic.Int64 // the planner's count, for reports, which must not wait for its lock

	mu      sync.Mutex
	planner *planner.Planner
}

func (sch *scheduler) init(d settings.Deadline) {
	sch.planner = planner.New(d, node.Rand)
}

// Run lists the needs after each tick, and starts moves whenever a host may have come free. After a large
// loss both steps are slow, so Run pauses between them to leave the processor to the moves.
func (s *Service) Run(ctx context.Context) {
	var queue []seats.Need
	var nextPlan time.Time
	var taking takeover
	for task.Await(ctx, nil, s.RepairDue) {
		v := s.View()
		if taking.observe(time.Now(), v, s.Deadline.HeardLately()); v.Session == 0 || s.RepairsWait(v) {
			continue
		}
		if began := time.Now(); began.After(nextPlan) {
			queue = slices.DeleteFunc(s.plan(v), func(need seats.Need) bool { return taking.waitsFor(need.Shelf.Group, v.Self) })
			nextPlan = time.Now().Add(max(s.Deadline.BusyTick()/2, s.ReuseTime(time.Since(began))))
		}
		began := time.Now()
		queue = s.dispatch(v, queue)
		time.Sleep(min(4*time.Since(began), s.Deadline.BusyTick()))
	}
}

// plan returns the needs of this keeper's groups, the most urgent first.
func (s *Service) plan(v *view.View) []seats.Need {
	needs, backlog, others := s.ownNeeds(v)
	early := planner.Early(s.Deadline, forecast.TransferTime(backlog, float64(v.Capacity.Links)))
	if early {
		s.load.NoteStorm()
	}
	s.startReadingLostFiles(needs)
	needs = append(slices.DeleteFunc(needs, s.awaitsReadableFile), s.misplaced(v)...)
	if v.Phase == view.Scanning {
		needs = slices.DeleteFunc(needs, func(need seats.Need) bool { return waitsForScan(v, need) })
		for i, need := range needs {
			needs[i] = duringScan(v, need)
		}
		early = true // No need grows overdue, or a holder could lose its seat for holes that it was never asked to fill.
	}
	s.scheduler.mu.Lock()
	defer s.scheduler.mu.Unlock()
	s.scheduler.planner.NoteLostElsewhere(others)
	return s.scheduler.planner.Queue(time.Now(), needs, early)
}

// waitsForScan reports whether a need is kept from the planner during a scan. Holes are while their holder has yet to show
// its shelves: it could get no order, and its time to fill them would run out meanwhile.
func waitsForScan(v *view.View, need seats.Need) bool {
	if need.Reason == seats.Holed && awaitsInventory(v, need.Holder) {
		return true
	}
	return !need.Endangered && (need.Reason != seats.Lost || need.Holder == group.Vacant && v.Trickling)
}

// awaitsInventory reports whether a host may get no order yet. It may have the very shelf, and the order would take the place of its assignment.
func awaitsInventory(v *view.View, host group.HostNum) bool {
	return v.Phase == view.Scanning && v.Host(host).Status.Scanned != v.Generation.Number
}

// duringScan returns a need as it stands while slow hosts may yet show their shelves. Any of them may be a
// seat's true holder, so a shelf is rebuilt on another host, but waits for its seat.
func duringScan(v *view.View, need seats.Need) seats.Need {
	if v.Phase == view.Scanning && (need.Reason == seats.Lost || need.Reason == seats.Departing) {
		need.Reason = seats.AtRisk
	}
	return need
}

// dispatch starts a move for each need that has a free host, and returns the rest of the queue.
func (s *Service) dispatch(v *view.View, queue []seats.Need) []seats.Need {
	swarm := v.Swarm
	if swarm.MaxOrders = s.orders.room(); swarm.MaxOrders <= 0 {
		return queue
	}
	swarm.Planner, swarm.Planners = slices.Index(v.Working, v.Self), len(v.Working)
	swarm.Group = func(id group.ID) (*group.Record, bool) {
		if !v.Ours(id) {
			return nil, false
		}
		rec, ok := s.Catalog.Group(id)
		return rec, ok && !groups.Orphaned(rec, v.Keepers)
	}
	swarm.OtherSource = func(rec *group.Record, index int) bool {
		// A rescue does not wait for the keeper to read a sample, since most of its files may be junk that is withheld.
		return rec.Rescue || s.groups.HasOtherSource(v, rec, index) || s.readsFromCopies(rec.ID)
	}
	swarm.Spares = func(shelf group.ShelfID) []group.HostNum {
		return s.Catalog.SparesIn(shelf.Group).Hosts(shelf.Index, shelves.Stray, shelves.Standby)
	}
	swarm.Standbys = func(shelf group.ShelfID) []group.HostNum {
		return s.Catalog.SparesIn(shelf.Group).Hosts(shelf.Index, shelves.Standby)
	}
	swarm.SaveTried = s.saveTried
	s.scheduler.mu.Lock()
	defer s.scheduler.mu.Unlock()
	moves, rest := s.scheduler.planner.Dispatch(time.Now(), swarm, queue)
	s.scheduler.awaitingHandover.Store(int64(s.scheduler.planner.AwaitingHandover()))
	s.scheduler.underWay.Add(int64(len(moves)))
	for _, planned := range moves {
		mv := &move{Move: planned, to: v.Host(planned.To).Record, answered: s.orders.begin(s.Deadline.Beat(), s.RepairDue.Raise)}
		s.Tasks.Go(func(ctx context.Context) { s.endMove(mv, guard.Do(func() error { return s.move(ctx, mv) })) })
	}
	return rest
}

var triedTask = &task.Kind{Name: "record the hosts that have failed a rebuild", Limit: 4}

func (s *Service) saveTried(need seats.Need, hosts []group.HostNum) {
	s.Tasks.Start(triedTask, need.Shelf.Group, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
		defer cancel()
		_, err := s.Catalog.UpdateGroup(ctx, need.Shelf.Group, func(rec *group.Record) error {
			if !seats.AddTried(rec, need, hosts) {
				return catalog.ErrConflict
			}
			return nil
		})
		return err
	})
}

// release tells the planner that a move's host has finished rebuilding, and says that it can take spare
// more.
func (sch *scheduler) release(mv *move, spare int) {
	sch.mu.Lock()
	defer sch.mu.Unlock()
	sch.planner.Release(time.Now(), mv.Move, spare)
}

// noteProgress reports whether the keeper should check the host's claim.
func (sch *scheduler) noteProgress(mv *move, made int64) bool {
	sch.mu.Lock()
	defer sch.mu.Unlock()
	return sch.planner.NoteProgress(time.Now(), mv.Move, made)
}

func (sch *scheduler) noteChecked(at time.Time, mv *move, part float64) {
	sch.mu.Lock()
	defer sch.mu.Unlock()
	sch.planner.NoteChecked(at, mv.Move, part)
}

func (sch *scheduler) noteProved(mv *move) {
	sch.mu.Lock()
	defer sch.mu.Unlock()
	sch.planner.NoteProved(time.Now(), mv.Move)
}

// end returns how many moves of the shelf have now failed in a row.
func (sch *scheduler) end(mv *move, how planner.Ending, err error) int {
	sch.mu.Lock()
	defer sch.mu.Unlock()
	if index, occupied := api.OtherShelf(err); occupied {
		sch.planner.NoteStray(time.Now(), mv.Move, index)
	}
	return sch.planner.End(time.Now(), mv.Move, how)
}

func (sch *scheduler) noteBeside(mv *move) {
	sch.mu.Lock()
	defer sch.mu.Unlock()
	sch.planner.NoteBeside(mv.Move)
}

// endMove tells the planner how a move ended, so that it can back off the host or the shelf.
func (s *Service) endMove(mv *move, err error) {
	if s.Health.NoteWork(err); castsDoubtOnLinks(err) {
		s.Tasks.Start(fitness.LinksTask, nil, s.fitness.CheckLinks)
	}
	s.scheduler.underWay.Add(-1)
	how := endingOf(err)
	if how == planner.LeftHoles || how.BlamesHost() && mv.Reason == seats.Holed && mv.inPlace() {
		s.noteUnmet(mv.Shelf)
	}
	if mv.Standby && how.BlamesHost() {
		s.Tasks.Go(func(ctx context.Context) { s.demote(ctx, mv) })
	}
	tries := s.scheduler.end(mv, how, err)
	s.RepairDue.Raise()
	if how.Failed() {
		s.Health.NoteFailedMove(mv.to.Peer.ID.Short(), err)
		s.Log.Warn("shelf not healed", "group", mv.Shelf.Group, "index", mv.Shelf.Index, "host", mv.to.Peer.ID.Short(), "tries", tries, "error", err)
	}
}

// castsDoubtOnLinks reports whether a move may have ended because this keeper cannot reach hosts. To test that
// takes nearly a megabyte from their links, and a storm has a refused or cancelled move every second.
func castsDoubtOnLinks(err error) bool { return endingOf(err).Failed() || errors.Is(err, errUnreached) }

// ownTroubles are the keeper's own failures. No host can cause one, or it could have its move resumed for ever.
var ownTroubles = []error{errUnfollowed, catalog.ErrNoQuorum, catalog.ErrFull, node.ErrNoList, context.Canceled, context.DeadlineExceeded}

// endingOf classifies the result of [Service.move].
func endingOf(err error) planner.Ending {
	_, occupied := api.OtherShelf(err)
	switch {
	case err == nil:
		return planner.Healed
	case errors.Is(err, errCancelled):
		return planner.Cancelled
	case errors.Is(err, api.ErrNoRoomToRebuild):
		return planner.NoRoom
	case rpc.CodeOf(err) == rpc.Busy || occupied:
		return planner.Refused
	case errors.Is(err, errFalseHoles):
		return planner.FalseHoles
	case errors.Is(err, errHoles) || errors.Is(err, errPlaceTaken):
		return planner.LeftHoles
	case errors.Is(err, errAbandoned):
		return planner.Abandoned
	case slices.ContainsFunc(ownTroubles, func(own error) bool { return errors.Is(err, own) }):
		return planner.Interrupted
	}
	return planner.Outdated
}
