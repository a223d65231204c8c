package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// ticketsPerGroup is how many stores share a group's hosts before another opens.
	ticketsPerGroup = 32
	// maxShared bounds a keeper's open groups, since etcd's size and the odds
	// of loss both follow the number of groups.
	maxShared = 16
)

// wish is what a store asks of its hosts.
type wish struct {
	room  int64
	avoid []identity.ID
}

// grants reports whether h will do. Slow hosts do only at a pinch.
func (w *wish) grants(h *census.Host, pinch bool) bool {
	return h.Answering() && (pinch || h.Standing() == wire.Good) &&
		!h.Pulse.Crowded && h.Pulse.Free >= w.room && !slices.Contains(w.avoid, h.Record.Peer.ID)
}

// draw returns count hosts to join those seated, and whether any may be slow.
func (w *wish) draw(v *census.View, seated []placement.Host, count int, except []group.HostNum) (hosts []placement.Host, pinch, ok bool) {
	for _, pinch = range []bool{false, true} {
		hosts, ok = v.Pool.Fill(secret, v.Limits, seated, count, func(h placement.Host) bool {
			return w.grants(v.Host(h.Num), pinch) && !slices.Contains(except, h.Num)
		})
		if ok {
			break
		}
	}
	return hosts, pinch, ok
}

// place gives a ticket a place in an open group, opening one if need be.
func (k *Keeper) place(ctx context.Context, t *ticket, avoid []identity.ID) (*group.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*k.patience())
	defer cancel()
	// With no bound, one client could choose the hosts of a group that others share.
	code := k.cfg.Settings.Code
	w := &wish{avoid: avoid[max(0, len(avoid)-(code.N-code.K)):]}
	for _, p := range t.places() {
		w.room += p.Entry.Layout().Span()
	}
	if v := k.view.Load(); v.Pool.Len() >= code.N { // else that is the better thing to say
		if err := k.admit(v, w.room); err != nil {
			return nil, err
		}
	}
	size := k.shelfSize(k.view.Load())
	alone := 2*w.room >= size && len(t.riders) == 0
	if !alone {
		if rec := k.share(t, w, false); rec != nil {
			return rec, nil
		}
		select {
		case k.desk.opening <- struct{}{}:
			defer func() { <-k.desk.opening }()
		case <-ctx.Done():
			return nil, k.busy("hosts are slow to open a group")
		}
		if rec := k.share(t, w, false); rec != nil {
			return rec, nil
		}
	}

	v := k.view.Load()
	hosts, pinch, ok := w.draw(v, nil, code.N, nil)
	if !alone && (!ok || pinch || !k.desk.makeRoom()) {
		// A new group would be no better than those that are open.
		if rec := k.share(t, w, true); rec != nil {
			return rec, nil
		}
	}
	if !ok {
		return nil, k.tooFewHosts(v)
	}
	return k.open(ctx, t, w, hosts, &openGroup{id: group.NewID(), session: v.Session, alone: alone, size: size, opened: time.Now()})
}

func (k *Keeper) tooFewHosts(v *census.View) error {
	if have, n := len(v.Shape()), k.cfg.Settings.Code.N; have < n {
		return wire.Errorf(wire.Busy, "a store needs %d hosts and the swarm has %d; add hosts", n, have)
	}
	return k.busy("too few hosts are answering and have room and link to spare")
}

// shelfSize returns the size at which a new group will be full.
func (k *Keeper) shelfSize(v *census.View) int64 {
	if size := k.cfg.Settings.ShelfSize; size > 0 {
		return size
	}
	held := v.Holdings.Bytes / int64(max(1, v.Pool.Len()))
	return placement.ShelfSize(held, v.Typical.Up, repair.Cost(k.cfg.Settings.Code), k.deadline.Move())
}

// share seats t in the fullest open group that will do, if there is one.
func (k *Keeper) share(t *ticket, w *wish, pinch bool) *group.Record {
	v, d := k.view.Load(), &k.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	var best *openGroup
	var bestRec *group.Record
	for _, g := range d.groups {
		if g.closed || g.alone || g.lastUsed.IsZero() || g.session != v.Session || !pinch && g.tickets >= ticketsPerGroup || best != nil && best.next >= g.next {
			continue
		}
		rec, ok := k.catalog.Group(g.id)
		if ok && rec.Stage == group.Open && !damaged(rec) && (pinch || len(rec.Troubles) == 0) &&
			!slices.ContainsFunc(rec.Seats, func(s group.Seat) bool { return !w.grants(v.Host(s.Host), pinch) }) {
			best, bestRec = g, rec
		}
	}
	if best == nil || !d.seat(t, best, k.patience()) {
		return nil
	}
	return bestRec
}

// makeRoom reports whether there is room for another shared group. If not, it
// closes the one that has been idle for longest, in case none of them will do.
func (d *desk) makeRoom() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	var shared []*openGroup
	for _, g := range d.groups {
		if !g.closed && !g.alone {
			shared = append(shared, g)
		}
	}
	if len(shared) < maxShared {
		return true
	}
	slices.MinFunc(shared, func(a, b *openGroup) int { return a.lastUsed.Compare(b.lastUsed) }).closed = true
	return false
}

// open records a new group, has its shelves made, and gives t its first place.
// The record comes first, so that no shelf is ever made that the catalog could
// not account for.
func (k *Keeper) open(ctx context.Context, t *ticket, w *wish, hosts []placement.Host, g *openGroup) (*group.Record, error) {
	rec := &group.Record{ID: g.id, Code: k.cfg.Settings.Code, Owner: g.session}
	for _, h := range hosts {
		rec.Seats = append(rec.Seats, group.Seat{Host: h.Num})
	}
	d := &k.desk
	d.mu.Lock()
	d.groups[g.id] = g
	d.mu.Unlock()

	err := k.catalog.CreateGroup(ctx, rec, nil)
	if err != nil {
		err = k.unavailable()
	} else if failed := k.openShelves(ctx, rec, indexes(len(hosts)), k.patience()/4); failed != nil {
		rec, err = k.furnish(ctx, g, w, failed)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	g.closed, g.lastUsed = err != nil, time.Now()
	if err == nil && !d.seat(t, g, k.patience()) {
		err = k.busy("hosts were slow to open a group")
	}
	return rec, err
}

// furnish finds other hosts for some seats of a group that has no files yet,
// and has their shelves made.
func (k *Keeper) furnish(ctx context.Context, g *openGroup, w *wish, seats []int) (*group.Record, error) {
	if w == nil {
		w = &wish{room: g.next}
	}
	for range 3 {
		rec, err := k.catalog.UpdateGroup(ctx, g.id, func(rec *group.Record) error { return k.reseat(rec, g, w, seats) })
		if _, refused := err.(*wire.Error); refused {
			return nil, err
		} else if err != nil {
			return nil, k.unavailable()
		}
		if seats = k.openShelves(ctx, rec, seats, k.patience()/2); seats == nil {
			return rec, nil
		}
	}
	return nil, k.busy("hosts are failing to open a group")
}

func (k *Keeper) reseat(rec *group.Record, g *openGroup, w *wish, seats []int) error {
	if places, _ := k.catalog.Places(rec.ID); rec.Stage != group.Open || len(places) > 0 {
		return errSealed
	}
	v := k.view.Load()
	for _, i := range seats {
		if old := rec.Seats[i].Host; !slices.Contains(g.refused, old) {
			g.refused = append(g.refused, old)
		}
		except := slices.Clone(g.refused)
		for _, seat := range rec.Seats {
			except = append(except, seat.Host)
		}
		hosts, _, ok := w.draw(v, v.Swarm.Seated(rec, i), 1, except)
		if !ok {
			return k.tooFewHosts(v)
		}
		rec.Seats[i] = group.Seat{Host: hosts[0].Num, Since: rec.Version}
	}
	return nil
}

// openShelves has the hosts in some seats make their shelves, and returns the
// seats of those that did not.
func (k *Keeper) openShelves(ctx context.Context, rec *group.Record, seats []int, timeout time.Duration) (failed []int) {
	errs := make([]error, len(seats))
	each(len(seats), func(i int) {
		h, _ := k.catalog.Host(rec.Seats[seats[i]].Host)
		_, errs[i] = ask(ctx, k, timeout, wire.OpenShelf, h.Peer, k.label(rec, seats[i], h))
	})
	for i, err := range errs {
		if err != nil {
			failed = append(failed, seats[i])
		}
	}
	return failed
}

// label signs the order for a host to hold a shelf.
func (k *Keeper) label(rec *group.Record, index int, h catalog.Host) identity.Signed[group.Label] {
	return identity.Sign(k.cfg.Self, group.Label{
		Mark: k.catalog.Mark(), Shelf: group.ShelfID{Group: rec.ID, Index: index}, Code: rec.Code, Host: h.Peer.ID, Order: rec.Version,
	})
}

func indexes(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}
