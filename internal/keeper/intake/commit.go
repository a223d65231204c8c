package intake

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// renew extends a ticket while its operator is still sending.
func (s *Service) renew(_ context.Context, from rpc.Caller, id api.TicketID) (rpc.None, error) {
	_, err := s.table.renew(from.ID, id, s.Deadline.CallTimeout())
	return rpc.None{}, err
}

// commit draws cells, and the factors of the fingerprints, only now that the client says that it has sent everything,
// and reports as stored only what the catalog has taken, and its witnesses know of.
func (s *Service) commit(ctx context.Context, from rpc.Caller, id api.TicketID) (api.CommitReply, error) {
	t, err := s.table.renew(from.ID, id, s.Deadline.CommitLease())
	if err != nil {
		return api.CommitReply{}, err
	}
	if err = s.awaitCatchUp(ctx, t.read, from); err == node.ErrNoQuorum { // An election may have ended since.
		err = s.awaitCatchUp(ctx, s.beginCatchUp(), from)
	}
	if err != nil {
		s.table.release(t)
		return api.CommitReply{}, err
	}
	if t.group.alone { // so that the hosts that are proved are those that stay
		t.group.replacing.Lock()
		defer t.group.replacing.Unlock()
	}
	proved, ok := s.Catalog.Group(id.Group)
	if !ok || proved.Stage != group.Open {
		s.table.release(t)
		return api.CommitReply{}, errGroupChanged
	}
	places := t.places
	if err := s.admitSent(ctx, t); err != nil {
		return api.CommitReply{}, err
	}
	s.table.beginCommit(t)
	if failed, mismatch := s.proveFiles(ctx, proved, places, true, time.Duration(t.patience.Load())); failed != nil || mismatch != nil {
		t.noteMismatch(proved, mismatch)
		_, err := s.table.renew(from.ID, id, s.Deadline.CallTimeout())
		return api.CommitReply{Failed: failed, Mismatch: mismatch}, err
	}

	defer s.table.release(t)
	// The slots are kept from now on, so the operator may not hang up to avoid the charge.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.Deadline.CallTimeout())
	defer cancel()
	errs := s.enter(ctx, s.payerOf(t, from), proved, places, t.advance.swap)
	for i, err := range errs {
		if err != errGroupChanged && !errors.Is(err, catalog.ErrOverQuota) {
			s.table.charged(t.group, places[i])
		}
		if err == nil {
			s.noteStored(from.ID, places[i].Entry)
		}
	}
	if err = cmp.Or(errs...); err == nil {
		s.table.committed(t, proved.ChosenBy == nil)
		err = s.witnesses.Record(ctx)
	}
	contended := err == nil && t.advance.swap != nil && s.names.Contended(t.advance.swap.Name, t.advance.writer)
	return api.CommitReply{Stored: err == nil, Contended: contended}, t.explain(err)
}

// enter commits some places together, if their group still has the hosts that proved them. It returns the outcome of each.
func (s *Service) enter(ctx context.Context, payer catalog.Operator, proved *group.Record, places group.List, swap *catalog.HeadSwap) []error {
	if s.CheckSet() != nil { // The keeper is about to leave etcd, and this catalog may be a second one.
		return slices.Repeat([]error{s.Unavailable()}, len(places))
	}
	errs := slices.Repeat([]error{errGroupChanged}, len(places))
	if s.View().HasStandIn(proved) { // An invitation has been revoked since the ticket.
		return errs
	}
	for rec, left := proved, indexes(len(places)); ; {
		var tried group.List
		for _, i := range left {
			tried = append(tried, places[i])
		}
		var conflicts []int
		for j, err := range s.Catalog.CommitAll(ctx, rec, tried, payer, swap) {
			switch i := left[j]; {
			case err == nil || errors.Is(err, catalog.ErrOverQuota):
				errs[i] = err
			case errors.Is(err, catalog.ErrConflict):
				conflicts = append(conflicts, i)
			default:
				errs[i] = s.Unavailable()
			}
		}
		// A late challenge changes the record too, and that need not undo a store.
		newer, ok := s.Catalog.Group(rec.ID)
		if conflicts == nil || !ok || newer.Version == rec.Version || newer.Stage != group.Open || !slices.Equal(newer.Seats, proved.Seats) || groups.Damaged(newer) {
			return errs
		}
		rec, left = newer, conflicts
	}
}

var errGroupChanged = rpc.Errorf(rpc.Conflict, "the group was sealed, or its hosts changed, before this store ended; offer the file again")

var checkTask = &task.Kind{Name: "test a host that failed a store", Limit: 64}

// abandon takes no client's word against a host, but tests those that it names.
func (s *Service) abandon(_ context.Context, from rpc.Caller, req api.AbandonRequest) (rpc.None, error) {
	t, err := s.table.renew(from.ID, req.Ticket, 0)
	if err != nil {
		return rpc.None{}, nil
	}
	if rec, ok := s.Catalog.Group(req.Ticket.Group); ok {
		for i, seat := range rec.Seats {
			if slices.Contains(req.Failed, i) {
				s.blamed.Set(blame{from.ID, seat.Host})
				s.pings.Ping(s.View().Host(seat.Host).Record.Peer)
				s.Tasks.Start(checkTask, seat.Host, func(ctx context.Context) error {
					s.checkHost(ctx, t, rec, i)
					return nil
				})
			}
		}
	}
	s.table.giveBack(t)
	return rpc.None{}, nil
}

// replace gives a file that is alone in its group another host for one slot.
func (s *Service) replace(ctx context.Context, from rpc.Caller, req api.ReplaceRequest) (rpc.Peer, error) {
	t, err := s.table.renew(from.ID, req.Ticket, s.Deadline.CommitLease())
	if err != nil {
		return rpc.Peer{}, err
	}
	s.table.beginSwap(t)
	g := t.group
	g.replacing.Lock()
	defer g.replacing.Unlock()
	rec, ok := s.Catalog.Group(g.id)
	if !ok || !g.alone || req.Index < 0 || req.Index >= len(rec.Seats) {
		return rpc.Peer{}, rpc.Errorf(rpc.Usage, "only a file in a group of its own can have a host replaced")
	}
	if len(g.refused) >= rec.Code.N-rec.Code.K {
		s.table.close(g)
		return rpc.Peer{}, rpc.Errorf(rpc.Conflict, "too many of this store's hosts have failed; offer the file again")
	}

	var chosenBy *identity.ID
	w, host := constraints{code: rec.Code, room: t.places.Span()}, s.View().Host(rec.Seats[req.Index].Host)
	if s.gradeOf(host, w) == goodHost && !s.passOverIfSilent(ctx, g, rec.Code, host) && !s.checkHost(ctx, t, rec, req.Index) {
		if !req.Insist {
			return rpc.Peer{}, api.ErrHostSound
		}
		chosenBy = &from.ID
	}
	if s.blamed.Set(blame{from.ID, host.Num}); g.noGuests {
		w.noGuests = true
		w = s.withoutGuests(s.View(), from.ID, w)
	}
	// An operator that hangs up must not leave the new host without its shelf.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.Deadline.OpenTimeout())
	defer cancel()
	if rec, err = s.replaceHosts(ctx, g, w, []int{req.Index}, chosenBy); err != nil {
		return rpc.Peer{}, err
	}
	return s.PeersOf(rec)[req.Index], nil
}
