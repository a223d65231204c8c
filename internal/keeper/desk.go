package keeper

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// maxTickets bounds the stores under way at one keeper; more are refused as
	// busy. One operator may have a quarter of them.
	maxTickets = 1024
	// slowestUpload, in bytes a second, sets how long a client that is sending a
	// file can keep others from sending it too.
	slowestUpload = 1e6 / 8
)

// desk holds the stores under way and the groups that are open for them. It
// lives and dies with the keeper's session.
type desk struct {
	mu      sync.Mutex
	tickets map[*ticket]bool
	placed  map[wire.TicketID]*ticket
	sending map[slot.Hash]*ticket // by root
	loads   map[identity.ID]load
	groups  map[group.ID]*openGroup

	opening chan struct{} // held while a shared group is opened, so that one serves all who wait
}

// load is what one operator has under way.
type load struct {
	tickets int
	bytes   int64
}

type ticket struct {
	operator  identity.ID
	place     group.Place
	riders    group.List // the files that share it, in the places after its own
	group     *openGroup // nil until it has a place
	expires   time.Time
	exclusive time.Time // until when others with the same file wait for it
	done      chan struct{}
}

func (t *ticket) id() wire.TicketID { return wire.TicketID{Group: t.group.id, Offset: t.place.Offset} }

func (t *ticket) places() group.List { return append(group.List{t.place}, t.riders...) }

type openGroup struct {
	id      group.ID
	session uint64
	alone   bool  // it is for one large file
	size    int64 // at which its shelves are full

	next     int64 // offset of the next place
	places   int
	tickets  int
	closed   bool // it gives out no more places
	opened   time.Time
	lastUsed time.Time

	reseating sync.Mutex
	refused   []group.HostNum // hosts that it has given up on
}

// spent reports whether a group should give out no more places. Hosts scrub only
// sealed shelves, so not even a steady trickle of stores keeps one open for long.
func (g *openGroup) spent(now time.Time, d settings.Deadline) bool {
	return g.closed || now.Sub(g.opened) > d.Day() || g.tickets == 0 && now.Sub(g.lastUsed) > d.Grace()
}

func (d *desk) init() {
	d.tickets, d.placed, d.sending = map[*ticket]bool{}, map[wire.TicketID]*ticket{}, map[slot.Hash]*ticket{}
	d.loads, d.groups, d.opening = map[identity.ID]load{}, map[group.ID]*openGroup{}, make(chan struct{}, 1)
}

// claim returns a ticket, not yet placed, or else a channel that closes when
// the client that is sending the same file has finished or given up.
func (k *Keeper) claim(from wire.Caller, entry slot.Entry) (*ticket, <-chan struct{}, error) {
	d, now := &k.desk, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if other := d.sending[entry.Root]; other != nil && now.Before(other.exclusive) {
		return nil, other.done, nil
	}
	l, cost := d.loads[from.ID], catalog.Cost(entry)
	if used, quota := k.catalog.Usage(from.ID), from.Grant.Quota; quota > 0 && used+cost > quota {
		return nil, nil, wire.Errorf(wire.Denied, "over quota: %d of %d bytes are used, and this file counts as %d with its padding; ask the network's admin for more", used, quota, cost)
	} else if quota > 0 && used+l.bytes+cost > quota {
		return nil, nil, k.busy("this operator's other stores may use up its quota")
	}
	if len(d.tickets) >= maxTickets || l.tickets >= maxTickets/4 {
		return nil, nil, k.busy("too many stores are under way")
	}

	t := &ticket{
		operator: from.ID, place: group.Place{Entry: entry}, done: make(chan struct{}),
		expires: now.Add(3 * k.patience()), exclusive: now.Add(4*k.patience() + longestUpload(entry)),
	}
	d.tickets[t], d.sending[entry.Root] = true, t
	d.loads[from.ID] = load{l.tickets + 1, l.bytes + cost}
	return t, nil, nil
}

func longestUpload(e slot.Entry) time.Duration {
	return time.Duration(float64(e.Layout().Span()) * float64(e.Code.N) / slowestUpload * float64(time.Second))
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
	t.group, t.place.Offset, t.expires = g, g.next, time.Now().Add(lease)
	d.placed[t.id()] = t
	g.next = t.place.End()
	for i := range t.riders {
		t.riders[i].Offset = g.next
		g.next = t.riders[i].End()
	}
	g.places, g.tickets, g.lastUsed = g.places+1+len(t.riders), g.tickets+1, time.Now()
	g.closed = g.alone || g.next >= g.size || g.places+wire.MaxRiders >= group.MaxFiles
	return true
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

func (d *desk) release(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.releaseLocked(t)
}

func (d *desk) releaseLocked(t *ticket) {
	if !d.tickets[t] {
		return
	}
	delete(d.tickets, t)
	close(t.done)
	var bytes int64
	for _, p := range t.places() {
		if bytes += catalog.Cost(p.Entry); d.sending[p.Entry.Root] == t {
			delete(d.sending, p.Entry.Root)
		}
	}
	if l := d.loads[t.operator]; l.tickets == 1 {
		delete(d.loads, t.operator)
	} else {
		d.loads[t.operator] = load{l.tickets - 1, l.bytes - bytes}
	}
	if g := t.group; g != nil {
		delete(d.placed, t.id())
		g.tickets, g.lastUsed = g.tickets-1, time.Now()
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
// Sealing is also what frees the slots of stores that never ended.
func (k *Keeper) tidyDesk(v *census.View) {
	d, now := &k.desk, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, g := range d.groups {
		rec, known := k.catalog.Group(id)
		switch {
		case g.lastUsed.IsZero(): // still being furnished
		case !known || rec.Stage != group.Open || v.Session != 0 && v.Session != g.session:
			g.closed = true
			delete(d.groups, id)
		case g.spent(now, k.deadline):
			if g.closed = true; g.tickets == 0 {
				k.do(closeChore, id, func(ctx context.Context) error { return k.catalog.SealOwned(ctx, id) })
			}
		}
	}
	for t := range d.tickets {
		if now.After(t.expires) || t.group != nil && d.groups[t.group.id] == nil {
			d.releaseLocked(t)
		}
	}
}
