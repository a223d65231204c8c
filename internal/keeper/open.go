package keeper

import (
	"cmp"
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
	// maxShared bounds a keeper's open groups, since etcd's size and the odds of loss
	// both follow the number of groups. It is also the number of shared keys.
	maxShared = 16
)

// place gives a ticket a place in an open group, opening one if need be.
func (k *Keeper) place(ctx context.Context, t *ticket, req wire.OfferRequest) (*group.Record, error) {
	// An operator that hangs up must not make the hosts seem to fail.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*k.patience())
	defer cancel()
	code, v := k.cfg.Settings.Code, k.view.Load()
	w := wish{room: t.places().Span(), avoid: req.Avoid[max(0, len(req.Avoid)-(code.N-code.K)):], insist: req.Insist}
	if v.Pool.Len() >= code.N { // else that is the better thing to say
		if err := k.admit(v, w.room); err != nil {
			return nil, err
		}
	}
	if 2*w.room >= k.shelfSize(v) && len(t.riders) == 0 {
		return k.placeAlone(ctx, v, t, w)
	}
	return k.placeShared(ctx, t, w)
}

// placeAlone gives a large file a group of its own.
func (k *Keeper) placeAlone(ctx context.Context, v *census.View, t *ticket, w wish) (*group.Record, error) {
	if !w.insist {
		w = w.plain()
	}
	if rec := k.resume(v, t, w); rec != nil {
		return rec, nil
	}
	key, err := k.keyOf(ctx, t.place.Entry)
	if err != nil {
		return nil, err
	}
	g := k.newGroup(v, key)
	g.alone, g.file, g.operator = true, t.place.Entry, t.operator
	hosts, _ := k.draw(v, key, w.plain())
	if w.avoidsAny(v, hosts) {
		if others, _ := k.draw(v, key, w); others != nil {
			hosts, g.chosen = others, true
		}
	}
	return k.open(ctx, v, t, w, hosts, g)
}

// resume seats t in the group that its operator last gave back for the same file,
// if that will still do. The slots that were sent there are then not wasted.
func (k *Keeper) resume(v *census.View, t *ticket, w wish) *group.Record {
	d := &k.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.groups {
		if !g.alone || g.tickets > 0 || g.file != t.place.Entry || g.operator != t.operator {
			continue
		}
		if rec := k.suits(v, g, w, slowHost); rec != nil && d.seat(t, g, k.patience()) {
			return rec
		}
	}
	return nil
}

// placeShared seats small files in a shared group. The hosts that the operator would
// avoid only choose among the groups that the shared keys give.
func (k *Keeper) placeShared(ctx context.Context, t *ticket, w wish) (*group.Record, error) {
	if rec := k.share(t, w, goodHost); rec != nil {
		return rec, nil
	}
	select {
	case k.desk.opening <- struct{}{}:
		defer func() { <-k.desk.opening }()
	case <-ctx.Done():
		return nil, k.busy("hosts are slow to open a group")
	}
	for ; ; w = w.plain() {
		if rec := k.share(t, w, goodHost); rec != nil {
			return rec, nil
		}
		v := k.view.Load()
		g, hosts, worst := k.drawShared(v, w)
		if hosts == nil || worst > goodHost || k.desk.inUse(g.keyNum) {
			// A new group would be no better than those that are open.
			if rec := k.share(t, w, max(worst, slowHost)); rec != nil {
				return rec, nil
			}
		}
		if hosts == nil && w.insist {
			g = k.newGroup(v, newSharedKey().key)
			g.chosen, g.operator = true, t.operator
			hosts, _ = k.draw(v, g.key, w)
		}
		if hosts != nil || len(w.avoid) == 0 {
			return k.open(ctx, v, t, w, hosts, g)
		}
	}
}

// drawShared returns a new shared group and its hosts, which are nil if no key gives
// any that will do. Only a wish that avoids nobody may take a key that is in use.
func (k *Keeper) drawShared(v *census.View, w wish) (g *openGroup, hosts []placement.Host, worst grade) {
	for _, num := range k.desk.keysByUse() {
		if len(w.avoid) > 0 && k.desk.inUse(num) {
			break
		}
		g = k.newGroup(v, k.desk.key(num))
		g.keyNum = num
		if hosts, worst = k.draw(v, g.key, w.plain()); hosts == nil {
			break
		} else if !w.avoidsAny(v, hosts) {
			return g, hosts, worst
		}
	}
	return nil, nil, goodHost
}

func (k *Keeper) newGroup(v *census.View, key placement.Key) *openGroup {
	return &openGroup{
		id: group.NewID(), session: v.Session, key: key, size: k.shelfSize(v), opened: time.Now(),
		uncommitted: uncommitted{operators: map[group.Place]identity.ID{}},
	}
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

// share seats t in the fullest open group whose hosts are no worse than given, if
// there is one. Unless they must all be good, that may be a busy one.
func (k *Keeper) share(t *ticket, w wish, worst grade) *group.Record {
	v, d := k.view.Load(), &k.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	var best *openGroup
	var bestRec *group.Record
	for _, g := range d.groups {
		if g.alone || g.chosen && g.operator != t.operator || worst == goodHost && g.tickets >= ticketsPerGroup || best != nil && best.next >= g.next {
			continue
		}
		if rec := k.suits(v, g, w, worst); rec != nil {
			best, bestRec = g, rec
		}
	}
	if best == nil || !d.seat(t, best, k.patience()) {
		return nil
	}
	return bestRec
}

// suits returns an open group's record if it could take a store. The caller holds
// the desk's lock.
func (k *Keeper) suits(v *census.View, g *openGroup, w wish, worst grade) *group.Record {
	if g.closed || g.lastUsed.IsZero() || g.session != v.Session {
		return nil
	}
	rec, ok := k.catalog.Group(g.id)
	if !ok || rec.Stage != group.Open || damaged(rec) || worst == goodHost && len(rec.Troubles) > 0 ||
		rec.ChosenBy != nil && !w.insist || k.worstSeat(v, rec, w) > worst {
		return nil
	}
	return rec
}

// open records a new group, has its shelves made, and gives t its first place.
// The record comes first, so that no shelf is ever made that the catalog could
// not account for.
func (k *Keeper) open(ctx context.Context, v *census.View, t *ticket, w wish, hosts []placement.Host, g *openGroup) (*group.Record, error) {
	if hosts == nil {
		return nil, k.tooFewHosts(v)
	}
	rec := &group.Record{ID: g.id, Code: k.cfg.Settings.Code, Owner: g.session}
	for _, h := range hosts {
		rec.Seats = append(rec.Seats, group.Seat{Host: h.Num})
	}
	if g.chosen {
		rec.ChosenBy = new(t.operator)
	} else {
		w = w.plain()
	}
	d := &k.desk
	d.add(g)

	err := k.catalog.CreateGroup(ctx, rec, nil)
	if err != nil {
		err = k.unavailable()
	} else if failed := k.openShelves(ctx, rec, indexes(len(hosts)), k.patience()/4); failed != nil {
		rec, err = k.furnish(ctx, g, w, failed, nil)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	g.closed, g.lastUsed = g.closed || err != nil, time.Now()
	if err == nil && !d.seat(t, g, k.patience()) {
		err = k.busy("hosts were slow to open a group")
	}
	return rec, err
}

// furnish gives some seats of a group that has no files yet to the next hosts in its
// draw, and has their shelves made. chosenBy is the operator on whose word alone
// that is done, if any.
func (k *Keeper) furnish(ctx context.Context, g *openGroup, w wish, seats []int, chosenBy *identity.ID) (*group.Record, error) {
	for range 3 {
		rec, err := k.catalog.UpdateGroup(ctx, g.id, func(rec *group.Record) error {
			rec.ChosenBy = cmp.Or(rec.ChosenBy, chosenBy)
			return k.reseat(rec, g, w, seats)
		})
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

func (k *Keeper) reseat(rec *group.Record, g *openGroup, w wish, seats []int) error {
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
		hosts, _ := k.choose(v, g.key, w, v.Swarm.Seated(rec, i), 1, except)
		if hosts == nil {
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
