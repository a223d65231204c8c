package intake

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// ticketsPerGroup is how many stores share a group's hosts before another opens.
	ticketsPerGroup = 32
	// maxShared bounds a keeper's open groups of each term, since etcd's size and the odds of loss
	// both follow the number of groups. It is also the number of shared keys.
	maxShared = 16
	// refusalsPerSeat bounds how far down its draw a group goes for hosts that will make a shelf.
	// An operator that can make hosts refuse must not get as far as its own.
	refusalsPerSeat = 3
)

// place gives a ticket a place in an open group, opening one if need be.
func (s *Service) place(ctx context.Context, t *ticket, req api.OfferRequest) (_ *group.Record, err error) {
	if err := s.awaitRoomOnLinks(ctx, t); err != nil {
		return nil, err
	} else if t.queued, err = s.awaitProcessors(ctx, t); err != nil {
		return nil, err
	}
	// An operator that hangs up must not make the hosts seem to fail.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.Deadline.OpenTimeout())
	defer cancel()
	code, v := t.places[0].Entry.Code, s.View()
	w := constraints{code: code, term: t.term, room: t.places.Span(), avoid: req.Avoid[max(0, len(req.Avoid)-(code.N-code.K)):], insist: req.Insist}
	if v.Pool.HasEnough(code, v.Sides) { // else that is the better thing to say
		if err := s.admitTicket(v, t); err != nil {
			return nil, err
		}
	}
	if req.NoGuests && v.Pool.HasGuests() {
		w = s.withoutGuests(v, t.operator, w)
	}
	if len(t.places) == 1 && (2*w.room >= s.ShelfSize(v) || req.Alone && s.table.mayWaste(t.operator)) {
		return s.placeAlone(ctx, v, t, w)
	}
	return s.placeShared(ctx, t, w)
}

// placeAlone gives a file a group of its own.
func (s *Service) placeAlone(ctx context.Context, v *view.View, t *ticket, w constraints) (*group.Record, error) {
	if !w.insist {
		w = w.withoutAvoid()
	}
	if rec := s.resume(v, t, w); rec != nil {
		return rec, nil
	}
	key, err := s.keyOf(ctx, t.places[0].Entry)
	if err != nil {
		return nil, err
	}
	g := s.newGroup(v, w.term, key)
	g.alone, g.file, g.operator = true, t.places[0].Entry, t.operator
	hosts, _ := s.drawPrompt(ctx, v, g, w.withoutAvoid())
	if w.avoidsAny(v, hosts) {
		if others, _ := s.drawPrompt(ctx, v, g, w); others != nil {
			hosts, g.chosen = others, true
		}
	}
	return s.open(ctx, v, t, w, hosts, g)
}

// resume places t in the group that its operator last gave back for the same file,
// if that will still do. The slots that were sent there are then not wasted.
func (s *Service) resume(v *view.View, t *ticket, w constraints) *group.Record {
	d := &s.table
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.groups {
		if !g.alone || g.tickets > 0 || g.file != t.places[0].Entry || g.operator != t.operator {
			continue
		}
		if rec, _ := s.usableRecord(v, g, w, slowHost); rec != nil && d.assignPlaces(t, g, s.Deadline.CallTimeout()) {
			return rec
		}
	}
	return nil
}

// placeShared places small files in a shared group. The hosts that the operator would
// avoid only choose among the groups that the shared keys give.
func (s *Service) placeShared(ctx context.Context, t *ticket, w constraints) (*group.Record, error) {
	if rec, err := s.placeOrOpenShared(ctx, t, w); err != errUnavoidable {
		return rec, err
	}
	// The keeper may be about to find those hosts silent too. If it named one again, the operator would insist on a copy of its own.
	s.awaitPings(ctx, w.avoid)
	return s.placeOrOpenShared(ctx, t, w.withoutAvoid())
}

var errUnavoidable = errors.New("every shared key draws a host that the operator would avoid")

// placeOrOpenShared is [Service.placeShared], but returns [errUnavoidable] rather than use a host that the operator would avoid.
func (s *Service) placeOrOpenShared(ctx context.Context, t *ticket, w constraints) (*group.Record, error) {
	if rec := s.placeInOpenGroup(t, w, goodHost); rec != nil {
		return rec, nil
	}
	select {
	case s.table.opening <- struct{}{}:
		defer func() { <-s.table.opening }()
	case <-ctx.Done():
		return nil, s.busy("hosts are slow to open a group")
	}
	if rec := s.placeInOpenGroup(t, w, goodHost); rec != nil {
		return rec, nil
	}
	s.countRedraw()
	v := s.View()
	g, hosts, worst := s.drawShared(ctx, v, w)
	if hosts == nil || worst > goodHost || s.table.inUse(g.keyNum, w.term) {
		// A new group would be no better than those that are open.
		if rec := s.placeInOpenGroup(t, w, max(worst, slowHost)); rec != nil {
			return rec, nil
		}
	}
	if hosts == nil && w.insist {
		g = s.newGroup(v, w.term, newSharedKey().key)
		g.chosen, g.operator = true, t.operator
		hosts, _ = s.drawPrompt(ctx, v, g, w)
	}
	if hosts == nil && !w.avoidsNobody() {
		return nil, errUnavoidable
	}
	return s.open(ctx, v, t, w, hosts, g)
}

// drawShared returns a new shared group and its hosts, which are nil if no key gives
// any that will do. Only a store that avoids nobody may take a key that is in use.
func (s *Service) drawShared(ctx context.Context, v *view.View, w constraints) (g *openGroup, hosts []placement.Host, worst grade) {
	for _, num := range s.table.keysByUse(w.term) {
		if !w.avoidsNobody() && s.table.inUse(num, w.term) {
			break
		}
		g = s.newGroup(v, w.term, s.table.key(num))
		g.keyNum = num
		if hosts, worst = s.draw(v, g.key, w.withoutAvoid()); hosts == nil {
			break
		}
		// Other stores wait meanwhile, so a draw that is sure to be turned down is not pinged.
		staying := slices.DeleteFunc(slices.Clone(hosts), func(h placement.Host) bool { return s.pings.Silent(v.Host(h.Num).Record.Peer.ID) })
		if w.avoidsAny(v, staying) {
			continue
		} else if hosts, worst = s.passOverLagging(ctx, v, g, w.withoutAvoid(), hosts, worst); !w.avoidsAny(v, hosts) {
			return g, hosts, worst
		}
	}
	return nil, nil, goodHost
}

func (s *Service) newGroup(v *view.View, term settings.Term, key placement.Key) *openGroup {
	return &openGroup{
		id: group.NewID(), session: v.Session, term: term, key: key, size: s.ShelfSize(v), opened: time.Now(),
		uncommitted: uncommitted{operators: map[group.Place]identity.ID{}}, parts: map[identity.ID]int{},
	}
}

// ShelfSize returns the size at which a new group will be full.
func (s *Service) ShelfSize(v *view.View) int64 {
	if size := s.Settings.ShelfSize; size > 0 {
		return size
	}
	return placement.ShelfSize(v.HeldByEach(), v.Link, s.CodeForNewFiles().RepairCost(), s.Deadline.Move())
}

// placeInOpenGroup places t in the best open group whose hosts are no worse than given, if
// there is one. Unless they must all be good, that may be a busy one.
func (s *Service) placeInOpenGroup(t *ticket, w constraints, worst grade) *group.Record {
	v, d := s.View(), &s.table
	d.mu.Lock()
	defer d.mu.Unlock()
	var best *openGroup
	var bestRec *group.Record
	bestGrade := worst
	for _, g := range d.groups {
		busy := g.tickets >= ticketsPerGroup || g.crowding(t) > 0
		if g.alone || g.chosen && g.operator != t.operator || worst == goodHost && busy {
			continue
		}
		if rec, grade := s.usableRecord(v, g, w, worst); rec != nil && (grade < bestGrade || grade == bestGrade && g.betterThan(best, t)) {
			best, bestRec, bestGrade = g, rec, grade
		}
	}
	if best == nil || !d.assignPlaces(t, best, s.Deadline.CallTimeout()) {
		return nil
	}
	return bestRec
}

// usableRecord returns an open group's record and grade if it could take a store. The caller holds
// the ticket table's lock.
func (s *Service) usableRecord(v *view.View, g *openGroup, w constraints, worst grade) (*group.Record, grade) {
	if g.closed || g.lastUsed.IsZero() || g.session != v.Session {
		return nil, unusableHost
	}
	rec, ok := s.Catalog.Group(g.id)
	if !ok || rec.Stage != group.Open || rec.Code != w.code || rec.Term != w.term {
		return nil, unusableHost
	}
	faulty := groups.Damaged(rec) || worst == goodHost && len(rec.Faults) > 0
	if faulty || rec.ChosenBy != nil && !w.insist || v.HasStandIn(rec) {
		return nil, unusableHost
	} else if grade := s.worstSeat(v, rec, w); grade <= worst {
		return rec, grade
	}
	return nil, unusableHost
}

// open records a new group, has its shelves made, and gives t its first place.
// The record comes first, so that no shelf is ever made that the catalog could
// not account for.
func (s *Service) open(ctx context.Context, v *view.View, t *ticket, w constraints, hosts []placement.Host, g *openGroup) (*group.Record, error) {
	if hosts == nil && w.term.IsTemporary() && s.fitsOnlyPermanent(v, w.room) {
		return nil, s.overShare()
	} else if err := s.checkDraw(v, hosts, w.room); err != nil {
		return nil, err
	}
	rec := &group.Record{ID: g.id, Code: w.code, Term: w.term, Owner: g.session, Checked: true}
	for _, h := range hosts {
		rec.Seats = append(rec.Seats, group.Seat{Host: h.Num})
	}
	if g.chosen {
		rec.ChosenBy, g.noGuests = new(t.operator), w.noGuests
	} else if !w.insist {
		w = w.withoutAvoid()
	}
	d := &s.table
	d.add(g)

	err := s.Catalog.CreateGroup(ctx, rec, nil)
	if err != nil {
		err = s.Unavailable()
	} else if failed := s.openShelves(ctx, g, w, rec, indexes(len(hosts)), s.Deadline.QuickCallTimeout()); failed != nil {
		var chosenBy *identity.ID
		if !w.avoidsNobody() { // The operator insists, so the replacements are its choice, even if the first draw was not.
			d.mu.Lock()
			g.chosen, g.operator, g.noGuests, chosenBy = true, t.operator, w.noGuests, new(t.operator)
			d.mu.Unlock()
		}
		if rec, err = s.replaceHosts(ctx, g, w, failed, chosenBy); err != nil {
			s.drawLast(g.refused)
		}
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	g.closed, g.lastUsed = g.closed || err != nil, time.Now()
	if err == nil && !d.assignPlaces(t, g, s.Deadline.CallTimeout()) {
		err = s.busy("hosts were slow to open a group")
	}
	if err == nil && !g.forAnyone() {
		d.waste.take(g.operator, 1, g.lastUsed)
	}
	return rec, err
}

// drawLast puts some hosts last in later draws, after they have refused their shelves and could not be replaced. Otherwise
// the same draw would fail again if they sat in invited seats, and only guests were spare.
func (s *Service) drawLast(refused []group.HostNum) {
	for _, num := range refused {
		s.hostChecks.refused.Set(num)
		s.hostChecks.failed.Set(num)
	}
}

// replaceHosts gives some seats of a group that has no files yet to the next hosts in its
// draw, and has their shelves made. chosenBy is the operator on whose word alone
// that is done, if any.
func (s *Service) replaceHosts(ctx context.Context, g *openGroup, w constraints, seats []int, chosenBy *identity.ID) (*group.Record, error) {
	for ctx.Err() == nil && len(g.refused)+len(seats) <= refusalsPerSeat*w.code.N {
		rec, err := s.Catalog.UpdateGroup(ctx, g.id, func(rec *group.Record) error {
			rec.ChosenBy = cmp.Or(rec.ChosenBy, chosenBy)
			return s.drawReplacements(rec, g, w, seats)
		})
		if _, refused := err.(*rpc.Error); refused {
			return nil, err
		} else if err != nil {
			return nil, s.Unavailable()
		}
		if seats = s.openShelves(ctx, g, w, rec, seats, s.Deadline.ShortCallTimeout()); seats == nil {
			return rec, nil
		}
	}
	return nil, s.busy("hosts are failing to open a group")
}

func (s *Service) drawReplacements(rec *group.Record, g *openGroup, w constraints, seats []int) error {
	if places, _ := s.Catalog.Places(rec.ID); rec.Stage != group.Open || len(places) > 0 {
		return errGroupChanged
	}
	v := s.View()
	for _, i := range seats {
		if old := rec.Seats[i].Host; !slices.Contains(g.refused, old) {
			g.refused = append(g.refused, old)
		}
		except := slices.Clone(g.refused)
		for _, seat := range rec.Seats {
			except = append(except, seat.Host)
		}
		w.seat = &i
		hosts, _ := s.choose(v, g.key, w, v.Swarm.Seated(rec, i), 1, slices.Concat(except, g.passedOver))
		if hosts == nil && g.passedOver != nil {
			hosts, _ = s.choose(v, g.key, w, v.Swarm.Seated(rec, i), 1, except)
		}
		if hosts == nil {
			return s.tooFewHosts(v, w.room)
		}
		rec.Seats[i] = group.Seat{Host: hosts[0].Num, Since: rec.Version}
	}
	return nil
}

// openShelves has the hosts in some seats make their shelves, and returns the
// seats of those that did not.
func (s *Service) openShelves(ctx context.Context, g *openGroup, w constraints, rec *group.Record, seats []int, timeout time.Duration) (failed []int) {
	errs := make([]error, len(seats))
	var passingOver sync.Mutex
	task.Each(len(seats), func(i int) {
		h, _ := s.Catalog.Host(rec.Seats[seats[i]].Host)
		ctx, giveUp := context.WithCancel(ctx)
		var watch sync.WaitGroup
		defer watch.Wait()
		defer giveUp()
		watch.Go(func() { // Other stores wait for this group, and the host may have gone silent since its ping.
			if s.goesSilent(ctx, h.Peer) {
				passingOver.Lock()
				defer passingOver.Unlock()
				if s.passOverIfSpare(g, w, h.Num) {
					giveUp()
				}
			}
		})
		_, errs[i] = node.Ask(ctx, s.Node, timeout, api.OpenShelf, h.Peer, s.groups.Label(rec, seats[i], h))
	})
	for i, err := range errs {
		if err != nil {
			failed = append(failed, seats[i])
		}
	}
	if 3*len(failed) > len(rec.Seats) { // The fault may be this keeper's.
		s.Tasks.Start(fitness.LinksTask, nil, s.fitness.CheckLinks)
	}
	return failed
}

func indexes(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}
