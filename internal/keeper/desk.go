package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxTickets bounds the stores under way at one keeper; more are refused as busy.
// One operator may have a quarter of them, and no more than it leaves free.
const maxTickets = 1024

// desk holds the stores under way and the groups that are open for them. It
// lives and dies with the keeper's session.
type desk struct {
	mu      sync.Mutex
	tickets map[*ticket]bool
	placed  map[wire.TicketID]*ticket
	loads   map[identity.ID]load
	groups  map[group.ID]*openGroup
	keys    [maxShared]sharedKey
	senders senders
	waste   waste

	unbilled map[group.ID]uncommitted // groups that have left it

	opening chan struct{} // held while a shared group is opened, so that one serves all who wait
}

// load is what one operator has under way.
type load struct {
	tickets int
	bytes   int64
}

type ticket struct {
	operator identity.ID
	place    group.Place
	riders   group.List // the files that share it, in the places after its own
	group    *openGroup // nil until it has a place
	claimed  time.Time
	expires  time.Time
	yields   bool // the swarm had no copy of its file, so it ends if another store makes one
	proving  bool // its commit has begun
	done     chan struct{}
}

func (t *ticket) id() wire.TicketID { return wire.TicketID{Group: t.group.id, Offset: t.place.Offset} }

func (t *ticket) places() group.List { return append(group.List{t.place}, t.riders...) }

type openGroup struct {
	id      group.ID
	session uint64
	size    int64         // at which its shelves are full
	key     placement.Key // that draws its hosts
	keyNum  int           // which of the desk's that was, if it is for anyone

	alone    bool        // it is for one large file
	file     slot.Entry  // that file
	chosen   bool        // it was opened without hosts that an operator would not have
	operator identity.ID // whose it is, in either case

	next     int64 // offset of the next place
	places   int
	tickets  int
	closed   bool // it gives out no more places
	opened   time.Time
	lastUsed time.Time

	uncommitted uncommitted

	reseating pause.Mutex
	refused   []group.HostNum // hosts that it has given up on
}

func (g *openGroup) forAnyone() bool { return !g.alone && !g.chosen }

// part returns how much of the group some places take.
func (g *openGroup) part(places group.List) float64 {
	if g.alone {
		return 1
	}
	return max(float64(places.Span())/float64(g.size), float64(len(places))/group.MaxFiles)
}

// overdue reports whether a shared group should be sealed although tickets are out,
// so that one operator's renewals cannot keep others' files from being scrubbed.
func (g *openGroup) overdue(now time.Time, d settings.Deadline) bool {
	return !g.alone && now.Sub(g.opened) > 2*d.Day()
}

// spent reports whether a group should give out no more places. Hosts scrub only
// sealed shelves, so not even a steady trickle of stores keeps one open for long.
func (g *openGroup) spent(now time.Time, d settings.Deadline) bool {
	return g.closed || now.Sub(g.opened) > d.Day() || g.tickets == 0 && now.Sub(g.lastUsed) > d.Grace()
}

func (d *desk) init(deadline settings.Deadline) {
	d.tickets, d.placed, d.senders.tickets = map[*ticket]bool{}, map[wire.TicketID]*ticket{}, map[slot.Entry][]*ticket{}
	d.loads, d.groups, d.opening = map[identity.ID]load{}, map[group.ID]*openGroup{}, make(chan struct{}, 1)
	d.waste = waste{day: deadline.Day(), clearAt: map[identity.ID]time.Time{}}
	d.unbilled = map[group.ID]uncommitted{}
	for i := range d.keys {
		d.keys[i] = newSharedKey()
	}
}

// claim returns a ticket, not yet placed, or else a channel that closes when
// the client that is sending the same file has finished or given up.
func (k *Keeper) claim(from wire.Caller, entry slot.Entry, yields bool) (*ticket, <-chan struct{}, error) {
	d, now := &k.desk, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if other := d.senders.ahead(entry, from.ID, k.sendingTime(entry), k.patience()); other != nil {
		return nil, other.done, nil
	}
	l, cost := d.loads[from.ID], catalog.Cost(entry)
	if used, quota := k.catalog.Usage(from.ID), from.Grant.Quota; quota > 0 && used+cost > quota {
		return nil, nil, wire.Errorf(wire.Denied, "over quota: %d of %d bytes are used, and this file counts as %d with its padding; ask the network's admin for more", used, quota, cost)
	} else if quota > 0 && used+l.bytes+cost > quota {
		return nil, nil, k.busy("this operator's other stores may use up its quota")
	}
	if l.tickets >= min(maxTickets/4, maxTickets-len(d.tickets)) {
		return nil, nil, k.busy("too many stores are under way")
	} else if d.waste.spent(from.ID, now) {
		return nil, nil, k.busy("this operator has begun too many stores that it did not finish")
	}

	t := &ticket{
		operator: from.ID, place: group.Place{Entry: entry}, done: make(chan struct{}),
		claimed: now, expires: now.Add(3 * k.patience()), yields: yields,
	}
	d.tickets[t] = true
	d.senders.add(entry, t)
	d.loads[from.ID] = load{l.tickets + 1, l.bytes + cost}
	return t, nil, nil
}

// busy is a refusal that waiting should cure.
func (k *Keeper) busy(why string) error {
	return &wire.Error{Code: wire.Busy, Message: why + "; try again shortly", RetryAfter: min(k.deadline.Beat(), time.Second)}
}

// seat gives t the next place in g, and reports whether it could.
func (d *desk) seat(t *ticket, g *openGroup, lease time.Duration) bool {
	if g.closed || !d.tickets[t] {
		return false
	}
	now := time.Now()
	t.group, t.expires, g.tickets, g.lastUsed = g, now.Add(lease), g.tickets+1, now
	if g.alone { // at the same place each time
		g.next = max(g.next, t.place.End())
	} else {
		g.assign(&t.place)
		for i := range t.riders {
			g.assign(&t.riders[i])
		}
		g.closed = g.next >= g.size || g.places+wire.MaxRiders >= group.MaxFiles
		d.waste.take(t.operator, g.part(t.places()), now)
	}
	for _, p := range t.places() {
		g.uncommitted.operators[p] = t.operator
	}
	d.placed[t.id()] = t
	return true
}

// assign moves a place to the group's end.
func (g *openGroup) assign(p *group.Place) {
	p.Offset = g.next
	g.next, g.places = p.End(), g.places+1
}

// sparePlace returns a place in g that no ticket will have.
func (d *desk) sparePlace(g *openGroup, entry slot.Entry) group.Place {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := group.Place{Entry: entry}
	g.assign(&p)
	return p
}

// add puts a new group on the desk, and closes any that had its key.
func (d *desk) add(g *openGroup) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !g.forAnyone() {
		d.waste.take(g.operator, 1, g.opened)
	}
	for _, old := range d.groups {
		old.closed = old.closed || g.forAnyone() && old.forAnyone() && old.keyNum == g.keyNum
	}
	d.groups[g.id] = g
}

func (d *desk) close(g *openGroup) {
	d.mu.Lock()
	defer d.mu.Unlock()
	g.closed = true
}

// committed ends a ticket whose files are in the catalog. If others may count on
// them, it also ends the tickets that would only store one of them again.
func (d *desk) committed(t *ticket, shareable bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	g, part := t.group, t.group.part(t.places())
	if d.tickets[t] { // once, however many commits raced
		d.waste.commit(t.operator, part, time.Now())
		d.keys[g.keyNum].fill(g.key, part)
	}
	d.releaseLocked(t)
	g.closed = g.closed || g.alone
	for _, p := range t.places() {
		for _, rival := range slices.Clone(d.senders.tickets[p.Entry]) {
			if shareable && rival.yields && len(rival.riders) == 0 {
				d.releaseLocked(rival)
			}
		}
	}
}

// renew returns an operator's ticket, good for another lease.
func (d *desk) renew(operator identity.ID, id wire.TicketID, lease time.Duration) (*ticket, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.placed[id]
	if t == nil || t.operator != operator {
		return nil, wire.Errorf(wire.Conflict, "the ticket has lapsed; offer the file again")
	}
	if until := time.Now().Add(lease); until.After(t.expires) {
		t.expires = until
	}
	return t, nil
}

func (d *desk) beginCommit(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t.proving = true
}

func (d *desk) release(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.releaseLocked(t)
}

// giveBack ends a ticket, but leaves a large file's group open for another try.
func (d *desk) giveBack(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	closed := t.group.closed
	d.releaseLocked(t)
	t.group.closed = closed
}

func (d *desk) releaseLocked(t *ticket) {
	if !d.tickets[t] {
		return
	}
	delete(d.tickets, t)
	close(t.done)
	var bytes int64
	for _, p := range t.places() {
		bytes += catalog.Cost(p.Entry)
		d.senders.remove(p.Entry, t)
	}
	if l := d.loads[t.operator]; l.tickets == 1 {
		delete(d.loads, t.operator)
	} else {
		d.loads[t.operator] = load{l.tickets - 1, l.bytes - bytes}
	}
	if g := t.group; g != nil {
		delete(d.placed, t.id())
		g.tickets, g.lastUsed, g.closed = g.tickets-1, time.Now(), g.closed || g.alone
	}
}

// has reports whether a group is on the desk.
func (d *desk) has(id group.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.groups[id] != nil
}

var closeChore = &chore{"seal an open group", 32}

// tidyDesk ends lapsed tickets, and seals the groups that are full, idle or old.
// Sealing also frees the slots of stores that never ended, or has them charged for.
func (k *Keeper) tidyDesk(v *census.View) {
	d, now := &k.desk, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, g := range d.groups {
		rec, known := k.catalog.Group(id)
		if known && len(rec.Seats) > 0 {
			g.uncommitted.seats = rec.Seats
		}
		switch {
		case g.lastUsed.IsZero(): // still being furnished
		case !known || rec.Stage != group.Open || v.Session != 0 && v.Session != g.session:
			g.closed = true
			delete(d.groups, id)
			if len(g.uncommitted.operators) > 0 {
				d.unbilled[id] = g.uncommitted
			}
		case g.spent(now, k.deadline):
			if g.closed = true; g.tickets == 0 || g.overdue(now, k.deadline) {
				k.do(closeChore, id, func(ctx context.Context) error { return k.catalog.Seal(ctx, id) })
			}
		}
	}
	if v.Session != 0 {
		k.startBilling()
	}
	for t := range d.tickets {
		if now.After(t.expires) || t.group != nil && d.groups[t.group.id] == nil {
			d.releaseLocked(t)
		}
	}
}
