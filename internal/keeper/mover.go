package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxMovesPerHost keeps a host that boasts of its link from drawing every move.
const maxMovesPerHost = 8

// assumedLink stands in for a link of unknown speed: 100 Mbit/s, in bytes a second.
const assumedLink = 100e6 / 8

// mover matches the shelves that need rebuilding with the hosts that have link
// to spare. Nothing in it is saved: the needs follow from the catalog, and the
// hosts say what they are already building.
type mover struct {
	kick chan struct{}

	mu       sync.Mutex
	moving   map[group.ShelfID]group.HostNum
	setbacks map[group.ShelfID]setback
	builders map[group.HostNum]*builder
}

// setback is the history of a shelf whose rebuilds have not put it right.
type setback struct {
	count int
	until time.Time
	hosts []group.HostNum // the last few that failed
}

// builder is what we know of a host's capacity for rebuilds.
type builder struct {
	spare   int
	asOf    time.Time // vitals older than this are out of date
	moves   int       // that we have given it
	shunned time.Time // until when it gets none, having abandoned one
}

func (m *mover) init() {
	m.kick = make(chan struct{}, 1)
	m.moving, m.setbacks, m.builders = map[group.ShelfID]group.HostNum{}, map[group.ShelfID]setback{}, map[group.HostNum]*builder{}
}

func (m *mover) wake() {
	select {
	case m.kick <- struct{}{}:
	default:
	}
}

// keepRepairing works out what is needed every so often, and hands it out
// whenever a host may have come free.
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
		if v.session == 0 {
			continue
		}
		if began := time.Now(); began.After(nextPlan) {
			queue = k.plan(v)
			// In a great storm planning is slow, and must leave time for doing.
			nextPlan = time.Now().Add(max(k.tick()/2, 10*time.Since(began)))
		}
		queue = k.dispatch(v, queue)
	}
}

// needs returns all the work that the swarm's groups need, ours or not.
func (k *Keeper) needs(v *view) []repair.Need {
	ids := k.ledger.troubledGroups()
	for h := range v.all() {
		if v.holder(h.Num).Presence != repair.Here {
			for _, id := range k.catalog.GroupsOf(h.Num) {
				ids[id] = true
			}
		}
	}
	var needs []repair.Need
	for id := range ids {
		if rec, ok := k.catalog.Group(id); ok {
			needs = append(needs, repair.Needs(rec, v.holder)...)
		}
	}
	return needs
}

// plan returns our share of the needs, in the order in which to meet them.
func (k *Keeper) plan(v *view) []repair.Need {
	needs := k.needs(v)
	var backlog int64
	for _, n := range needs {
		backlog += n.Bytes
	}
	early := repair.Early(k.deadline, repair.Floor(k.cfg.Settings.Code, backlog, v.links()))
	needs = slices.DeleteFunc(needs, func(n repair.Need) bool {
		return !v.ours(n.Shelf.Group) || n.Reason == repair.AtRisk && !early && !n.Endangered
	})
	slices.SortFunc(needs, repair.Order(k.deadline.Move()))

	m := &k.mover
	m.mu.Lock()
	defer m.mu.Unlock()
	for shelf, s := range m.setbacks {
		if time.Since(s.until) > time.Duration(k.deadline) {
			delete(m.setbacks, shelf)
		}
	}
	return needs
}

// links returns the bytes a second that the answering hosts can pass among them.
func (v *view) links() int64 {
	var up, down int64
	for h := range v.all() {
		if h.answering() {
			up, down = up+orAssumed(h.pulse.Up), down+orAssumed(h.pulse.Down)
		}
	}
	return min(up, down)
}

func orAssumed(rate int64) int64 {
	if rate == 0 {
		return assumedLink
	}
	return rate
}

// dispatch starts what moves it can, and returns the rest of the queue.
func (k *Keeper) dispatch(v *view, queue []repair.Need) []repair.Need {
	if len(queue) == 0 {
		return nil
	}
	m := &k.mover
	m.mu.Lock()
	defer m.mu.Unlock()
	idle, capacity, building := m.survey(v)
	rest := queue[:0]
	for i, need := range queue {
		if capacity <= 0 && len(building) == 0 {
			return append(rest, queue[i:]...)
		}
		if _, ok := m.moving[need.Shelf]; ok {
			continue
		}
		to, resumed := building[need.Shelf]
		delete(building, need.Shelf)
		mv, ok := k.planMove(v, need, idle, to)
		if !ok {
			rest = append(rest, need)
			continue
		}
		b := m.builders[mv.to.Num]
		if b.moves++; !resumed || mv.to.Num != to {
			b.spare, b.asOf, capacity = b.spare-1, time.Now(), capacity-1
		}
		m.moving[need.Shelf] = mv.to.Num
		k.chores.spawn(func(ctx context.Context) { k.ended(mv, k.move(ctx, mv)) })
	}
	return rest
}

// survey returns the hosts that would take a move, how many they would take,
// and the rebuilds that some earlier keeper ordered and nobody is following.
func (m *mover) survey(v *view) (idle *placement.Pool, capacity int, building map[group.ShelfID]group.HostNum) {
	var hosts []placement.Host
	building = map[group.ShelfID]group.HostNum{}
	for h := range v.all() {
		if !h.answering() {
			continue
		}
		b := m.builders[h.Num]
		if b == nil {
			b = &builder{}
			m.builders[h.Num] = b
		}
		if h.pulseAt.After(b.asOf) {
			b.spare, b.asOf = h.pulse.Spare, h.pulseAt
		}
		if b.ready() {
			hosts, capacity = append(hosts, h.Host), capacity+min(b.spare, maxMovesPerHost)
		}
		for _, shelf := range h.pulse.Building {
			if _, followed := m.moving[shelf]; !followed && v.ours(shelf.Group) && b.moves < maxMovesPerHost {
				building[shelf] = h.Num
			}
		}
	}
	return placement.NewPool(hosts), capacity, building
}

func (b *builder) ready() bool {
	return b.spare > 0 && b.moves < maxMovesPerHost && time.Now().After(b.shunned)
}

// planMove chooses the host to meet a need, unless the need must wait.
func (k *Keeper) planMove(v *view, need repair.Need, idle *placement.Pool, begun group.HostNum) (*move, bool) {
	m, index := &k.mover, need.Shelf.Index
	past := m.setbacks[need.Shelf]
	rec, ok := k.catalog.Group(need.Shelf.Group)
	if !ok || time.Now().Before(past.until) || idle.Len() == 0 && begun == group.Vacant || orphaned(rec, v.keepers) || !v.canRebuild(rec, index) {
		return nil, false
	}
	holder := v.host(rec.Seats[index].Host)
	if holder.Num == group.Vacant && !v.sure {
		return nil, false // its holder may be about to join
	}
	mv := &move{need: need, limits: v.limits}
	inPlace := func() (*move, bool) {
		mv.to = holder.record
		return mv, holder.answering() && (begun == holder.Num || m.builders[holder.Num].ready())
	}
	// Holes are the holder's to fill. But it may be the holder that is at fault,
	// so every third try is another host's, while the group has slots to spare.
	if need.Reason == repair.Holed && (past.count%3 != 2 || need.Margin < 0) {
		return inPlace()
	}

	seated, taken := v.seated(rec, index), m.takenIn(rec)
	for _, num := range taken[len(rec.Seats):] {
		seated = append(seated, v.host(num).Host)
	}
	fits := func(h placement.Host) bool {
		return !slices.Contains(taken, h.Num) && v.host(h.Num).pulse.Free >= need.Bytes
	}
	well := func(h placement.Host) bool {
		return fits(h) && v.host(h.Num).standing() == wire.Good && !slices.Contains(past.hosts, h.Num)
	}
	if h := v.host(begun); begun != group.Vacant && well(h.Host) && v.limits.Admits(seated, h.Host) {
		mv.to = h.record
		return mv, true
	}
	// Wait for the best kind of host that exists, busy or not. Only the swarm's
	// shape, never its load, makes a move settle for less.
	for range rec.Code.N {
		for _, kind := range []func(placement.Host) bool{well, fits} {
			if _, exists := v.pool.Draw(secret, mv.limits, seated, kind); exists {
				h, ok := idle.Draw(secret, mv.limits, seated, func(h placement.Host) bool { return kind(h) && m.builders[h.Num].ready() })
				mv.to = v.host(h.Num).record
				return mv, ok
			}
		}
		mv.limits = mv.limits.Loosen()
	}
	return inPlace() // there is no other host at all
}

// takenIn returns the hosts in a group's seats, and then those on their way in.
func (m *mover) takenIn(rec *group.Record) []group.HostNum {
	taken := make([]group.HostNum, len(rec.Seats))
	for i, seat := range rec.Seats {
		taken[i] = seat.Host
		if to, ok := m.moving[group.ShelfID{Group: rec.ID, Index: i}]; ok && to != seat.Host {
			taken = append(taken, to)
		}
	}
	return taken
}

// canRebuild reports whether enough of a group's shelves are in reach to try.
func (v *view) canRebuild(rec *group.Record, index int) bool {
	inReach := 0
	for i := range rec.Seats {
		if slices.ContainsFunc(holdersOf(rec, i), func(num group.HostNum) bool { return v.host(num).reachable() }) {
			if inReach++; i == index {
				return true
			}
		}
	}
	return inReach >= rec.Code.K
}

// holdersOf returns the hosts that may have some of a seat's slots.
func holdersOf(rec *group.Record, index int) []group.HostNum {
	return append([]group.HostNum{rec.Seats[index].Host}, repair.TroubleOf(rec, index).Former...)
}
