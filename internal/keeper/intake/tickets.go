package intake

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// maxTickets bounds the stores under way at one keeper; more are refused as busy.
// One operator may have a quarter of them, and no more than it leaves free.
const maxTickets = 1024

// ticketTable holds the stores under way and the groups that are open for them. It
// lives and dies with the keeper's session.
type ticketTable struct {
	mu      sync.Mutex
	tickets map[*ticket]bool
	placed  map[api.TicketID]*ticket
	loads   map[identity.ID]operatorLoad
	groups  map[group.ID]*openGroup
	latest  group.ID // the shared group that last gave out a place
	keys    [maxShared]sharedKey
	senders senders
	sending sendQueue
	working workQueue
	waste   waste
	sent    uint64 // how many tickets have come to their commit

	reservations map[reservationKey]*ticket // which are among the senders, and in nothing else

	idleSeals  *recent.Limiter[settings.Term]
	earlySeals *recent.Limiter[settings.Term]

	unbilled   map[group.ID]uncommitted // groups that have left it
	unfinished map[identity.ID]unfinished

	opening chan struct{} // held while a shared group is opened, so that one serves all who wait
}

// operatorLoad is what one operator has under way.
type operatorLoad struct {
	tickets   int
	bytes     int64 // that count against its quota
	temporary int64 // and against its allowance
}

// bytesOf returns the count that files of a term add to.
func (l *operatorLoad) bytesOf(term settings.Term) *int64 {
	if term.IsTemporary() {
		return &l.temporary
	}
	return &l.bytes
}

// ticket is one store under way.
type ticket struct {
	operator  identity.ID
	term      settings.Term // of all its files
	places    group.List
	earlier   []failedTries // of each place's file
	group     *openGroup    // nil until it has a place
	claimed   time.Time
	placed    time.Time // zero until it has a place
	expires   time.Time
	admission admission
	sentAs    uint64       // its number among those that have come to their commit
	yields    bool         // it has one file, of which the swarm had no copy, so it ends if another store makes one
	swapping  bool         // it has asked for a host to be replaced
	proving   bool         // its commit has begun
	queued    bool         // it has had to wait for processors
	patience  atomic.Int64 // a duration; see [Service.proveFiles]
	read      *catchUp     // of etcd, begun at its offer
	relayed   bool         // its hosts may pass its blocks on to each other
	advance   advance
	done      chan struct{}

	reservedBy *identity.ID // the keeper that has the real ticket, if this is a reservation
	unreserve  func()       // ends a real one's reservations

	mismatch atomic.Pointer[mismatch] // the latest that one of its commits has met
}

func (t *ticket) id() api.TicketID {
	return api.TicketID{Group: t.group.id, Offset: t.places[0].Offset}
}

func (tt *ticketTable) init(deadline settings.Deadline) {
	tt.tickets, tt.placed, tt.senders.tickets = map[*ticket]bool{}, map[api.TicketID]*ticket{}, map[slot.Entry][]*ticket{}
	tt.loads, tt.groups, tt.opening = map[identity.ID]operatorLoad{}, map[group.ID]*openGroup{}, make(chan struct{}, 1)
	tt.waste = waste{day: deadline.Day(), clearAt: map[identity.ID]time.Time{}}
	tt.idleSeals = recent.NewLimiter[settings.Term](idleSeals, deadline.Day())
	tt.earlySeals = recent.NewLimiter[settings.Term](earlySeals, deadline.Day())
	tt.sending.countFor, tt.sending.started = deadline.Prompt(), map[*ticket]queued{}
	tt.unbilled, tt.reservations = map[group.ID]uncommitted{}, map[reservationKey]*ticket{}
	tt.unfinished = map[identity.ID]unfinished{}
	for i := range tt.keys {
		tt.keys[i] = newSharedKey()
	}
}

// addFile puts a file on a ticket that has no place yet. The caller holds d.mu.
func (tt *ticketTable) addFile(t *ticket, entry slot.Entry) {
	underWay := tt.loads[t.operator]
	if !tt.tickets[t] {
		tt.tickets[t] = true
		underWay.tickets++
	}
	*underWay.bytesOf(t.term) += catalog.Cost(entry)
	tt.loads[t.operator], t.places = underWay, append(t.places, group.Place{Entry: entry})
	t.earlier = append(t.earlier, tt.setTries(t.account(), entry, failedTries{}))
	tt.senders.add(entry, t)
}

// busy is a refusal that waiting should cure.
func (s *Service) busy(why string) error {
	return &rpc.Error{Code: rpc.Busy, Message: why + "; try again shortly", RetryAfter: s.Deadline.Retry()}
}

// assignPlaces gives t the next place in g, and reports whether it could.
func (tt *ticketTable) assignPlaces(t *ticket, g *openGroup, lease time.Duration) bool {
	if g.closed || !tt.tickets[t] {
		return false
	}
	now := time.Now()
	t.group, t.placed, t.expires, g.tickets, g.lastUsed = g, now, now.Add(lease), g.tickets+1, now
	if g.alone { // at the same place each time
		g.next = max(g.next, t.places[0].End())
	} else {
		for i := range t.places {
			g.assign(&t.places[i])
		}
		if t.hasPart() {
			g.parts[t.operator]++
		}
		g.closed = g.next >= g.size || g.places+api.MaxBatch > group.MaxFiles
		tt.waste.take(t.operator, g.part(t.places), now)
		tt.latest = g.id
	}
	for _, p := range t.places {
		g.uncommitted.operators[p] = t.account()
	}
	tt.placed[t.id()] = t
	return true
}

// latestOpen returns the shared group that last gave out a place, or the zero ID if that gives out no more.
func (tt *ticketTable) latestOpen() group.ID {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	if g := tt.groups[tt.latest]; g == nil || g.closed {
		return group.ID{}
	}
	return tt.latest
}

// sparePlace returns a place in g that no ticket will have.
func (tt *ticketTable) sparePlace(g *openGroup, entry slot.Entry) group.Place {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	p := group.Place{Entry: entry}
	g.assign(&p)
	return p
}

// add puts a new group in the table, and closes any of its term that had its key.
func (tt *ticketTable) add(g *openGroup) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	for _, old := range tt.groups {
		old.closed = old.closed || g.forAnyone() && old.forAnyone() && old.keyNum == g.keyNum && old.term == g.term
	}
	tt.groups[g.id] = g
}

// mayWaste reports whether an operator may have a group for one small file. That never uses up
// more than half of its allowance, so hosts that spoil its stores cannot have the rest refused.
func (tt *ticketTable) mayWaste(operator identity.ID) bool {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	return !tt.waste.exceeded(operator, time.Now().Add(-tt.waste.day/2))
}

func (tt *ticketTable) close(g *openGroup) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	g.closed = true
}

// committed ends a ticket whose files are in the catalog. If others may count on
// them, it also ends the tickets that would only store one of them again.
func (tt *ticketTable) committed(t *ticket, shareable bool) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	g, part := t.group, t.group.part(t.places)
	if tt.tickets[t] { // once, however many commits raced
		tt.waste.commit(t.operator, part, time.Now())
		tt.keys[g.keyNum].fill(g.key, part)
	}
	tt.releaseLocked(t)
	g.closed = g.closed || g.alone
	for _, p := range t.places {
		for _, other := range slices.Clone(tt.senders.tickets[p.Entry]) {
			if shareable && other.yields {
				tt.releaseLocked(other)
			}
		}
	}
}

// renew returns an operator's ticket, good for another lease.
func (tt *ticketTable) renew(operator identity.ID, id api.TicketID, lease time.Duration) (*ticket, error) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	t := tt.placed[id]
	if t == nil || t.operator != operator {
		return nil, rpc.Errorf(rpc.Conflict, "the ticket has lapsed; offer the file again")
	}
	if until := time.Now().Add(lease); until.After(t.expires) {
		t.expires = until
	}
	return t, nil
}

func (tt *ticketTable) beginCommit(t *ticket) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	tt.beginCommitLocked(t)
}

func (tt *ticketTable) beginCommitLocked(t *ticket) {
	if !t.proving {
		tt.sent++
		t.proving, t.sentAs = true, tt.sent
	}
	tt.sending.leave(t)
}

func (tt *ticketTable) beginSwap(t *ticket) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	t.swapping = true
}

func (tt *ticketTable) release(t *ticket) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	tt.releaseLocked(t)
}

// giveBack ends a ticket, but leaves a large file's group open for another try.
func (tt *ticketTable) giveBack(t *ticket) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	closed := t.group.closed
	tt.releaseLocked(t)
	t.group.closed = closed
}

func (tt *ticketTable) releaseLocked(t *ticket) {
	if !tt.tickets[t] {
		return
	}
	delete(tt.tickets, t)
	close(t.done)
	tt.noteUnfinished(t)
	tt.sending.leave(t)
	tt.working.leave(t)
	if t.unreserve != nil {
		t.unreserve()
	}
	var bytes int64
	for _, p := range t.places {
		bytes += catalog.Cost(p.Entry)
		tt.senders.remove(p.Entry, t)
	}
	if l := tt.loads[t.operator]; l.tickets == 1 {
		delete(tt.loads, t.operator)
	} else {
		l.tickets--
		*l.bytesOf(t.term) -= bytes
		tt.loads[t.operator] = l
	}
	if g := t.group; g != nil {
		delete(tt.placed, t.id())
		g.tickets, g.lastUsed, g.closed = g.tickets-1, time.Now(), g.closed || g.alone
		if g.abandoned.IsZero() && slices.ContainsFunc(t.places, g.uncommitted.has) {
			g.abandoned = g.lastUsed
		}
	}
}

// has reports whether a group is in the table.
func (tt *ticketTable) has(id group.ID) bool {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	return tt.groups[id] != nil
}

// idleSeals is how often a keeper seals its last shared group for being idle, at once and again each
// day. Groups are never merged, and one for each file of a trickle would be 144 a day at one in ten minutes.
const idleSeals = 4

// earlySeals is the same for a shared group that is not its last. Any others wait for [settings.Deadline.LongIdle], since each burst
// of stores opens more groups, and the next burst would otherwise find them sealed with little in them.
const earlySeals = 16

// mayCloseIdle reports whether an idle group is to be closed, and counts it if so. The caller holds the lock.
func (tt *ticketTable) mayCloseIdle(g *openGroup, now time.Time, d settings.Deadline) bool {
	if !g.forAnyone() {
		return true
	}
	for _, other := range tt.groups {
		if other != g && other.term == g.term && other.forAnyone() && !other.closed {
			return now.Sub(g.lastUsed) > d.LongIdle() || tt.earlySeals.Take(g.term, now)
		}
	}
	return tt.idleSeals.Take(g.term, now)
}

// Tick ends lapsed tickets, and seals the groups that are full, idle or old.
// Sealing also frees the slots of stores that never ended, or has them charged for.
func (s *Service) Tick(v *view.View) {
	s.startReadingContested()
	d, now := &s.table, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, g := range d.groups {
		rec, known := s.Catalog.Group(id)
		if known && len(rec.Seats) > 0 {
			g.uncommitted.seats = rec.Seats
		}
		switch {
		case g.lastUsed.IsZero(): // its shelves are still being made
		case !known || rec.Stage != group.Open || v.Session != 0 && v.Session != g.session:
			g.closed = true
			delete(d.groups, id)
			if len(g.uncommitted.operators) > 0 {
				d.unbilled[id] = g.uncommitted
			}
		case g.finished(now, s.Deadline) || g.idle(now, s.Deadline) && d.mayCloseIdle(g, now, s.Deadline) ||
			!g.alone && g.uncommitted.countKeeping(s.Catalog.UnlistedIn(id)) >= rec.Code.K:
			// A file that k shelves keep may have been acknowledged, and is listed only after the seal.
			g.closed = true
			if g.tickets == 0 || g.overdue(now, s.Deadline) {
				s.Tasks.Start(groups.SealTask, id, func(ctx context.Context) error { return s.Catalog.Seal(ctx, id) })
			}
		}
	}
	if v.Session != 0 {
		s.startBilling()
	}
	for key, t := range d.reservations {
		if now.After(t.expires) {
			d.endReservation(key)
		}
	}
	for t := range d.tickets {
		if now.After(t.expires) || t.group != nil && d.groups[t.group.id] == nil {
			d.releaseLocked(t)
		}
	}
}
