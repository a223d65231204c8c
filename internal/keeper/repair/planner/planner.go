// Package planner decides which shelf to rebuild first, and on which host. It also forecasts how long a
// large loss would take to heal. It does no I/O and reads no clock.
//
// [Planner.Queue] sorts the needs. [Planner.Dispatch] makes one round over them (round.go), and searches
// for a host for each (search.go), within a budget (misses.go). [Planner.End] records how a move went, and backs off the host or the
// shelf. clock.go keeps a slow or lying host from holding a repair up, and progress.go keeps that from
// repeating honest work. speed.go measures rebuilds. lastsources.go shares out the links of a group that is down to k slots.
// standin.go says when a repair may break the rules on invitations and on addresses. standby.go gives a lost seat back to an old holder, and level.go a sound one.
//
// A storm is a loss so large that rebuilds start before the grace is over ([Early]). A shelf is extant if
// it is still on its holder's disk, so that moving it is less urgent.
package planner

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// immediateRetries is how many hosts may fail a shelf before each further try waits a beat. Without that
// wait, an order that every host fails would quickly back off the whole swarm.
const immediateRetries = 4

// Planner matches the shelves that need rebuilding with the hosts that have
// link to spare. The needs follow from the catalog, which also has the hosts
// that have failed each. The hosts say what they are already building.
type Planner struct {
	deadline    settings.Deadline
	rng         *rand.Rand
	histories   map[group.ShelfID]*history
	movesIn     map[group.ID][]*Move // those of the histories, oldest first. Else each search would look up all n seats, several times
	strays      strays
	rebuilders  []rebuilder             // by host number
	soleReaders map[group.HostNum]*Move // by a source that serves one rebuild at a time
	speeds      speeds
	storm       bool // as of the last call of Queue
	lostMoves   int  // first moves under way of shelves that are not extant
	elsewhere   LostElsewhere
	sweeps      sweeps
	extrasCut   bool // the last round could not afford a search for each extra move
}

// Move is one shelf on its way to one host, which may be its holder.
type Move struct {
	seats.Need
	To     group.HostNum
	Limits placement.Limits // to check again when it takes its seat
	// Resumed means that the host was not drawn now. It had already begun, under an earlier order that is
	// still valid.
	Resumed bool
	// Standby means that the host was not drawn, and has the shelf already.
	Standby bool
	// MayBeDone means that the host answers late and has been asked before, so its proof is worth asking for with the order.
	MayBeDone bool
	// Beside means that the host has another shelf of the group, which it may keep until the group is whole.
	Beside bool
	// Extra means that a step of the seat's clock began the move.
	Extra bool
	// Yields means that the move leaves the links to others that want them: it is extra, or may end after a storm's last lost shelves.
	Yields bool
	// Limit is how long the host may take. [Planner.NoteProgress] extends it.
	Limit time.Duration
	// Surplus means that the move must be called off, to leave a slow source to another.
	Surplus atomic.Bool
	// Dropped means that the host took the order, and then fell silent or no longer knew it, as in a restart.
	Dropped bool

	fixedLimit bool          // progress does not extend Limit
	portions   int           // of the shelf, that its host has claimed so far
	bottleneck group.HostNum // the source that it has to itself, if any

	hostFree int64     // by its host's status, when it was planned
	standsIn bool      // the host does not suit the seat
	released bool      // the host has finished its part
	proved   bool      // its whole shelf has passed its first proof
	lowRisk  bool      // no acknowledged slot depends on the move
	due      time.Time // the end of the move's turn
	began    time.Time
	made     int64     // bytes, by the host's own word
	madeAt   time.Time // when it said so

	turn          time.Duration
	showTime      time.Duration // in which half of a typical link brings it new blocks to show
	askedFirst    bool          // before any step or failure of its seat
	secondTry     bool          // its host has failed this shelf before, or been late with it
	sharedBy      int           // the most moves that its host has been seen to have, with this one
	timed         bool          // its duration shows how fast a whole shelf is rebuilt
	releasedAt    time.Time
	nextStep      time.Time // when its seat's clock wants more hosts; zero until that runs
	onCourseUntil time.Time // see progress.go
	lagged        bool      // by its host's own word, it will miss the deadline
}

// Meets reports whether the move still answers its seat's need. It does not if the seat has changed hands,
// or if a lost holder has come back with only holes to fill. Nor does any host stand in for a good shelf.
// A stand-in is replaced whatever holes it reports.
func (mv *Move) Meets(now seats.Need) bool {
	if (now.Reason == seats.Misplaced) != (mv.Reason == seats.Misplaced) || mv.standsIn && !now.LacksSlots() {
		return false
	}
	return now.Holder == mv.Holder && (now.Reason != seats.Holed || mv.Reason == seats.Holed || mv.To == mv.Holder || mv.StandIn)
}

// rebuilder is what the planner knows of one host's capacity for rebuilds, and of its failures.
type rebuilder struct {
	spare      int       // more rebuilds that the host would take
	asOf       time.Time // a status from before this is out of date
	spareSince time.Time // since when the host has reported spare capacity
	moves      int       // under way, from this planner
	released   int       // moves that have ended since the status whose room is known
	extra      *Move     // the one of those that is extra

	speed   float64   // shelves that it makes in a turn, as its latest rebuild has shown
	speedAt time.Time // when that was
	atOnce  int       // how many moves that speed is good for
	slow    bool      // not even one, so it gets only shelves that no other host can take

	failures        int       // in a row
	pausedUntil     time.Time // until then the host gets no new shelf
	lastResortUntil time.Time // until then it gets only shelves that no other host can take
}

func (b *rebuilder) ready(now time.Time) bool {
	return b.free() && !now.Before(b.pausedUntil)
}

func (b *rebuilder) free() bool { return b.spare > 0 && b.moves < b.atOnce }

// mayResume reports whether the host is not backed off. How busy it is does not matter to a rebuild that it has begun.
func (b *rebuilder) mayResume(now time.Time) bool {
	return !now.Before(b.pausedUntil) && !now.Before(b.lastResortUntil)
}

// fail backs a host off. Each failure in a row makes it a last resort for four times as long, up to a day.
// Moves that fail together, as when the host's link drops, count once.
func (b *rebuilder) fail(now time.Time, d settings.Deadline) {
	if !now.Before(b.pausedUntil) {
		b.failures++
		b.lastResortUntil = now.Add(min(d.Move()<<(2*min(b.failures-1, 5)), d.Day()))
	}
	b.pausedUntil = now.Add(d.Move())
}

// noteStatus records the spare capacity in a host's latest status. Every keeper sees that status, and if
// all sent orders, all but one would be refused. So one keeper has priority for each status, and the others
// use only capacity that has stayed spare for two beats.
func (b *rebuilder) noteStatus(h *Host, firstCall bool, beat time.Duration) {
	if h.Spare <= 0 || b.spareSince.IsZero() || h.AsOf.Sub(b.asOf) > 4*beat {
		b.spareSince = h.AsOf
	}
	if b.spare, b.asOf, b.released = h.Spare, h.AsOf, 0; !firstCall && h.AsOf.Sub(b.spareSince) < 2*beat {
		b.spare = 0
	}
}

// New returns a planner that draws hosts with rng, which must be secret
// outside tests, or a host could arrange to get the groups that it wants.
func New(d settings.Deadline, rng *rand.Rand) *Planner {
	return &Planner{
		deadline: d, rng: rng, sweeps: sweeps{number: 1},
		histories: map[group.ShelfID]*history{}, movesIn: map[group.ID][]*Move{}, soleReaders: map[group.HostNum]*Move{},
		strays: strays{beside: map[group.ShelfID]stray{}, of: map[group.ID]map[group.HostNum]stray{}, waiting: map[group.ShelfID]bool{}},
	}
}

// Queue returns the needs to meet, the most urgent first. Shelves that are only at risk are left out,
// unless early is set, their group is endangered, or their proof is overdue.
func (p *Planner) Queue(now time.Time, needs []seats.Need, early bool) []seats.Need {
	maps.DeleteFunc(p.histories, func(_ group.ShelfID, h *history) bool {
		return len(h.moves) == 0 && now.Sub(h.seen) > time.Duration(p.deadline)
	})
	needs = slices.DeleteFunc(needs, func(n seats.Need) bool { return n.Reason == seats.AtRisk && !early && !n.Endangered && !n.Unanswered })
	p.strays.prune(now.Add(-time.Duration(p.deadline)), needs)
	seats.Sort(needs, p.deadline.Grace(), now.Add(-p.deadline.ExtantWait()).UnixMilli())
	p.storm = early
	return needs
}

// Dispatch returns the moves to start now, and the rest of the queue. Each move
// must be followed by a call of [Planner.End].
func (p *Planner) Dispatch(now time.Time, s Swarm, queue []seats.Need) (moves []*Move, rest []seats.Need) {
	if len(queue) == 0 {
		return nil, nil
	}
	r := p.newRound(now, s)
	rest = queue[:0]
	var overdue []*history
	wait := func(need seats.Need) {
		if rest = append(rest, need); !need.Extant {
			r.lostWaiting++
		}
	}
	for i, need := range queue {
		if r.exhausted() && len(r.inherited) == 0 {
			rest = append(rest, queue[i:]...)
			break
		} else if r.exhausted() && r.inherited[need.Shelf] == group.Vacant {
			rest = append(rest, need)
			continue
		}
		h := r.histories[need.Shelf]
		budget := r.budgetFor(need, h)
		if budget == nil && len(h.moves) == 0 {
			h.seen = now
			wait(need)
			continue
		}
		h = r.historyOf(need)
		begun := r.begunBy(h)
		delete(r.inherited, need.Shelf)
		rec, ok := r.Group(need.Shelf.Group)
		if index := need.Shelf.Index; !ok || index >= len(rec.Seats) || rec.Seats[index].Host != need.Holder || !r.canRebuild(rec, index) {
			h.clock, rest = startClock(now), append(rest, need) // This keeper's own network may be at fault.
			continue
		}
		r.noteNewBottleneck(h, rec)
		r.tick(h, rec)
		r.shareTried(h, rec)
		begun = cmp.Or(begun, r.formerHolder(h, rec))
		if r.wantsFirst(h) && (budget == nil || !r.tryMove(h, rec, begun, false, budget)) {
			h.behind = r.lostWaiting
			wait(need)
		}
		if h.owed > 0 && !r.extrasWait(h, rec) {
			overdue = append(overdue, h)
		}
	}
	r.endSweep(!r.exhausted())
	r.startExtras(overdue)
	return r.started, rest
}

// startExtras starts the extra moves that some seats are owed. The seats take turns, since there may not be room for all.
// They have a budget of their own, and if that was too small in the last round, those that missed then go last.
func (r *round) startExtras(overdue []*history) {
	if r.budgets.fresh = 0; r.extrasCut {
		slices.SortStableFunc(overdue, func(a, b *history) int { return a.extraMissedAt.Compare(b.extraMissedAt) })
	}
	for len(overdue) > 0 {
		overdue = slices.DeleteFunc(overdue, func(h *history) bool {
			rec, ok := r.Group(h.need.Shelf.Group)
			return !ok || h.owed == 0 || !r.mayAddExtra(rec) || !r.tryMove(h, rec, group.Vacant, true, &r.budgets.fresh)
		})
	}
	r.extrasCut = r.budgets.fresh.spent()
}

// Release records that a move's host has finished rebuilding, and says that it can take spare more.
func (p *Planner) Release(now time.Time, mv *Move, spare int) {
	if b := &p.rebuilders[mv.To]; !mv.released {
		b.moves, b.spare, b.asOf, mv.released = b.moves-1, spare, now, true
		b.released, mv.releasedAt = b.released+1, now
		if p.soleReaders[mv.bottleneck] == mv {
			delete(p.soleReaders, mv.bottleneck)
		}
		if b.spareSince = (time.Time{}); b.extra == mv {
			b.extra = nil
		}
	}
}

// Ending is how a move ended.
type Ending uint8

// The endings.
const (
	Healed      Ending = iota
	Cancelled          // no longer wanted
	Refused            // its host was busy after all, or has another shelf of the group
	NoRoom             // its host refused, since the shelf does not fit
	Interrupted        // by the keeper's own trouble, such as a lost quorum; its host keeps the order
	Outdated           // the group has changed, and the shelf may no longer take the seat
	LeftHoles          // its host finished, with holes that are not its fault
	Abandoned          // its host did not finish, or failed its first proof
	FalseHoles         // its host finished without a slot that the keeper could make
)

// Failed reports whether the move was tried, and did not heal the shelf.
func (e Ending) Failed() bool { return e != Healed && e != Cancelled && e != Refused && e != NoRoom }

// BlamesHost reports whether the move's host is at fault.
func (e Ending) BlamesHost() bool { return e == Abandoned || e == FalseHoles }

// End records how a move went, and returns how many moves of its shelf have now failed in a row.
//
// If the host is to blame it is backed off, and the shelf goes straight to another host. Otherwise the
// shelf waits for a while.
func (p *Planner) End(now time.Time, mv *Move, how Ending) int {
	h, b := p.histories[mv.Shelf], &p.rebuilders[mv.To]
	finished, spare := mv.released, 0 // The host's next status will give the true number.
	if how == NoRoom && mv.hostFree < mv.Bytes {
		h.noteNoRoom(now, mv, p.deadline)
		spare = b.spare + 1
	}
	p.Release(now, mv, spare)
	if !mv.Extant && !mv.Extra {
		p.lostMoves--
	}
	ended, id := func(other *Move) bool { return other == mv }, mv.Shelf.Group
	if h.moves, p.movesIn[id] = slices.DeleteFunc(h.moves, ended), slices.DeleteFunc(p.movesIn[id], ended); len(p.movesIn[id]) == 0 {
		delete(p.movesIn, id)
	}
	switch {
	case how == Healed:
		p.noteOvertaken(now, h, mv)
		if *h = (history{moves: h.moves}); len(h.moves) == 0 {
			delete(p.histories, mv.Shelf)
		}
		b.failures, b.lastResortUntil = 0, time.Time{}
		return 0
	case mv.Surplus.Load():
		h.retryAt = now.Add(p.deadline.CallOverdue()) // Until then its host's status may show the order, which would be resumed.
		return h.failures
	case how == Cancelled || !mv.Meets(h.need) && mv.To != h.need.Holder: // Another host has taken the seat since.
		return h.failures
	case how == Refused || how == NoRoom:
		if mv.Standby {
			h.retryStandbyAt = now.Add(p.deadline.Beat())
		}
		if mv.Extra && !h.tried(mv.To) {
			h.owed++
		}
		if h.tried(mv.To) { // Leave the host's next turn to another shelf, which it may take.
			h.retryTriedAt = later(h.retryTriedAt, now.Add(2*p.deadline.Beat()))
		}
		if h.steps > 0 { // Before that, a busy host is probably honest, and worth waiting for.
			h.addTried(mv.To)
		}
		return h.failures
	}
	if h.failures++; how.BlamesHost() {
		p.backOffHost(now, mv, h)
		h.falseHoles = h.falseHoles || how == FalseHoles
	} else {
		p.backOffShelf(now, mv, h, how)
	}
	if how == Interrupted && finished {
		h.finishedBy = mv.To
	}
	return h.failures
}

// backOffHost keeps new moves from a host that has failed one. Failing the same shelf
// again does not lengthen the host's back-off, but delays the shelf's next try on such hosts.
func (p *Planner) backOffHost(now time.Time, mv *Move, h *history) {
	if b := &p.rebuilders[mv.To]; h.tried(mv.To) {
		b.pausedUntil = now.Add(p.deadline.Move())
		h.retryTriedAt = later(h.retryTriedAt, now.Add(backoff(p.deadline, h.failures)))
	} else {
		b.fail(now, p.deadline)
	}
	if mv.lowRisk && mv.late(now) { // A host that never finishes must not be asked again and again.
		wait := p.deadline.LowRiskRetry()
		if mv.Reason == seats.Departing || mv.Dropped { // A leaving host may be waiting, and the fault may soon pass.
			wait = min(wait, p.deadline.Move()<<min(h.lateFailures, 16))
		}
		h.retryTriedAt, h.lateFailures = later(h.retryTriedAt, now.Add(wait)), h.lateFailures+1
	}
	if mv.Reason == seats.Misplaced {
		h.retryTriedAt = now.Add(p.deadline.Day() / 2 << min(h.failures-1, 3))
	}
	if h.failures >= immediateRetries {
		h.retryAt = now.Add(p.deadline.Beat())
	}
	h.addTried(mv.To)
}

// backOffShelf delays the next move of a shelf, after a failure that was no host's fault.
func (p *Planner) backOffShelf(now time.Time, mv *Move, h *history, how Ending) {
	wait := backoff(p.deadline, h.failures)
	if how == LeftHoles && (mv.Reason == seats.Holed || mv.To == mv.Holder) {
		// A repair of holes that had every source and still failed will not succeed soon.
		wait = max(wait, min(p.deadline.Grace()*time.Duration(h.failures)/4, p.deadline.Grace()))
	}
	h.retryAt = now.Add(wait)
	// If another host could not fill the holes either, the holder has its time again.
	if how == LeftHoles && mv.To != mv.Holder {
		h.clock, h.triedHosts, h.falseHoles = startClock(h.retryAt), []group.HostNum{mv.To}, false
	}
	if how == Interrupted && mv.proved && mv.To == mv.Holder {
		h.retryWriteAt = h.retryAt
	}
}

// backoff returns how long to wait after a shelf's nth failed rebuild. It is
// short at first, as most failures are the new host's. It grows to a grace, so
// that a file that cannot be rebuilt costs little and is never given up.
func backoff(d settings.Deadline, failures int) time.Duration {
	return min(d.Grace(), d.Beat()<<min(failures, 16)/4)
}
