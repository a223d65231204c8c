package keeper

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// offer begins a store: it finds the file already there, or being sent by
// another, or else gives it a place.
func (k *Keeper) offer(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
	if err := req.Entry.Validate(); err != nil {
		return wire.OfferReply{}, wire.Errorf(wire.Usage, "%v", err)
	}
	if code := k.cfg.Settings.Code; req.Entry.Code != code {
		return wire.OfferReply{}, wire.Errorf(wire.Conflict, "this network stores files as %v; encode the file again", code)
	}
	v := k.view.Load()
	if v.Session == 0 || !slices.Contains(v.Working, k.id()) {
		return wire.OfferReply{}, k.unavailable()
	}

	if taker := v.Taker(req.Entry.CID); req.Refer && taker != k.id() {
		at := slices.IndexFunc(v.Keepers, func(other catalog.Keeper) bool { return other.Peer.ID == taker })
		return wire.OfferReply{Keeper: &v.Keepers[at].Peer}, nil
	}

	// Another keeper may just have revoked this key, or charged its quota.
	if k.catalog.Sync(ctx) != nil {
		return wire.OfferReply{}, errNoQuorum
	}
	if k.heedRevocations(); k.cfg.Self.Trust().Revoked(from.ID) {
		return wire.OfferReply{}, errRevoked
	}

	var t *ticket
	for held := time.After(k.hold()); t == nil; {
		copies := k.copiesOf(req.Entry, from.ID)
		if reply, ok := k.answerDuplicate(ctx, from.ID, req, copies); ok {
			return reply, nil
		}
		if err := k.catalog.WriteError(); errors.Is(err, catalog.ErrFull) {
			return wire.OfferReply{}, err // Hosts would keep the slots of every try.
		}
		var other <-chan struct{}
		var err error
		if t, other, err = k.claim(from, req.Entry, len(copies) == 0); err != nil {
			return wire.OfferReply{}, err
		} else if t != nil && len(k.copiesOf(req.Entry, from.ID)) > len(copies) {
			k.desk.release(t) // another store of it ended between our look and our claim
			t = nil
		} else if t == nil {
			select {
			case <-other:
			case <-held:
				return wire.OfferReply{Wait: true}, nil
			}
		}
	}

	riders := k.board(t, from, req.Riders)
	rec, err := k.place(ctx, t, req)
	if k.cfg.Self.Trust().Revoked(from.ID) { // as a host may have told us while we waited for enough of them
		err = errRevoked
	}
	if err != nil {
		k.desk.release(t)
		return wire.OfferReply{}, err
	}
	return wire.OfferReply{
		Ticket: identity.Sign(k.cfg.Self, wire.Ticket{Group: rec.ID, Place: t.place, Operator: from.ID, Riders: t.riders}),
		ID:     t.id(), Hosts: k.peersOf(rec), Lease: k.patience(), Alone: t.group.alone, Riders: riders,
	}, nil
}

var errRevoked = wire.Errorf(wire.Denied, "this key has been revoked; ask the network's admin for another")

// hold is how long an offer waits on what is not its own file's business.
func (k *Keeper) hold() time.Duration { return min(k.deadline.Beat(), time.Second) }

// copiesOf returns the copies of a file that an operator may count on. It matches the
// whole entry, root and all, so a false file under the same content ID is never taken
// for this one. And it leaves out those whose hosts another operator had a say in,
// and those that hosts may have added to a group of their choice.
func (k *Keeper) copiesOf(entry slot.Entry, operator identity.ID) []catalog.Found {
	return slices.DeleteFunc(k.catalog.Find(entry.CID), func(f catalog.Found) bool {
		rec, ok := k.catalog.Group(f.Group)
		return f.Place.Entry != entry || ok && (rec.ChosenBy != nil && *rec.ChosenBy != operator || rec.IsPartial(f.Place.Offset))
	})
}

func (k *Keeper) peersOf(rec *group.Record) []wire.Peer {
	peers := make([]wire.Peer, len(rec.Seats))
	for i, seat := range rec.Seats {
		h, _ := k.catalog.Host(seat.Host)
		peers[i] = h.Peer
	}
	return peers
}

func (k *Keeper) renew(_ context.Context, from wire.Caller, id wire.TicketID) (wire.None, error) {
	_, err := k.desk.renew(from.ID, id, k.patience())
	return wire.None{}, err
}

// commit draws cells only now that the client says that it has sent everything,
// and acknowledges only what the catalog has taken.
func (k *Keeper) commit(ctx context.Context, from wire.Caller, id wire.TicketID) (wire.CommitReply, error) {
	t, err := k.desk.renew(from.ID, id, 3*k.patience())
	if err != nil {
		return wire.CommitReply{}, err
	}
	if t.group.alone { // so that the hosts that are proved are those that stay
		t.group.reseating.Lock()
		defer t.group.reseating.Unlock()
	}
	proved, ok := k.catalog.Group(id.Group)
	if !ok || proved.Stage != group.Open {
		k.desk.release(t)
		return wire.CommitReply{}, errSealed
	}
	places := t.places()
	k.desk.beginCommit(t)
	if failed := k.proveFiles(ctx, proved, places); failed != nil {
		_, err := k.desk.renew(from.ID, id, k.patience())
		return wire.CommitReply{Failed: failed}, err
	}

	defer k.desk.release(t)
	// The slots are kept from now on, so the operator may not hang up to avoid the charge.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), k.patience())
	defer cancel()
	errs := make([]error, len(places))
	each(len(places), func(i int) {
		if errs[i] = k.enter(ctx, from, proved, places[i]); errs[i] != errSealed && !errors.Is(errs[i], catalog.ErrOverQuota) {
			k.desk.charged(t.group, places[i])
		}
	})
	if err = cmp.Or(errs...); err == nil {
		k.desk.committed(t, proved.ChosenBy == nil)
	}
	return wire.CommitReply{Stored: err == nil}, err
}

// enter commits a place, if its group still has the hosts that proved it.
func (k *Keeper) enter(ctx context.Context, from wire.Caller, proved *group.Record, place group.Place) error {
	for rec := proved; ; {
		err := k.catalog.Commit(ctx, rec, place, catalog.Operator{ID: from.ID, Quota: from.Grant.Quota})
		if err == nil || errors.Is(err, catalog.ErrOverQuota) {
			return err
		} else if !errors.Is(err, catalog.ErrConflict) {
			return k.unavailable()
		}
		// A late challenge changes the record too, and that need not undo a store.
		newer, ok := k.catalog.Group(rec.ID)
		if !ok || newer.Version == rec.Version || newer.Stage != group.Open || !slices.Equal(newer.Seats, proved.Seats) || damaged(newer) {
			return errSealed
		}
		rec = newer
	}
}

var errSealed = wire.Errorf(wire.Conflict, "the group was sealed before this store ended; offer the file again")

// damaged reports whether any of a group's shelves is known to lack a slot.
func damaged(rec *group.Record) bool {
	return slices.ContainsFunc(rec.Troubles, func(t group.Trouble) bool { return t.Kind != group.Stalled })
}

var checkChore = &chore{"test a host that failed a store", 64}

// abandon takes no client's word against a host, but tests those that it names.
func (k *Keeper) abandon(_ context.Context, from wire.Caller, req wire.AbandonRequest) (wire.None, error) {
	t, err := k.desk.renew(from.ID, req.Ticket, 0)
	if err != nil {
		return wire.None{}, nil
	}
	if rec, ok := k.catalog.Group(req.Ticket.Group); ok {
		for i, seat := range rec.Seats {
			if slices.Contains(req.Failed, i) {
				k.do(checkChore, seat.Host, func(ctx context.Context) error {
					k.checkHost(ctx, t.group, rec, i)
					return nil
				})
			}
		}
	}
	k.desk.giveBack(t)
	return wire.None{}, nil
}

// replace gives a file that is alone in its group another host for one slot.
func (k *Keeper) replace(ctx context.Context, from wire.Caller, req wire.ReplaceRequest) (wire.Peer, error) {
	t, err := k.desk.renew(from.ID, req.Ticket, 3*k.patience())
	if err != nil {
		return wire.Peer{}, err
	}
	g := t.group
	g.reseating.Lock()
	defer g.reseating.Unlock()
	rec, ok := k.catalog.Group(g.id)
	if !ok || !g.alone || req.Index < 0 || req.Index >= len(rec.Seats) {
		return wire.Peer{}, wire.Errorf(wire.Usage, "only a file in a group of its own can have a host replaced")
	}
	if len(g.refused) >= rec.Code.N-rec.Code.K {
		k.desk.close(g)
		return wire.Peer{}, wire.Errorf(wire.Conflict, "too many of this store's hosts have failed; offer the file again")
	}

	var chosenBy *identity.ID
	w, host := wish{room: t.places().Span()}, k.view.Load().Host(rec.Seats[req.Index].Host)
	if k.gradeOf(host, w) == goodHost && !k.checkHost(ctx, g, rec, req.Index) {
		if !req.Insist {
			return wire.Peer{}, wire.ErrHostSound
		}
		chosenBy = &from.ID
	}
	// An operator that hangs up must not leave the new host without its shelf.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*k.patience())
	defer cancel()
	if rec, err = k.furnish(ctx, g, w, []int{req.Index}, chosenBy); err != nil {
		return wire.Peer{}, err
	}
	return k.peersOf(rec)[req.Index], nil
}

// proveFiles has all n slots of some files proved now, and returns the indexes of
// those that were not. A missing proof counts against no host: for a new file the
// client may have sent nothing, and for an old one its own keeper will see.
func (k *Keeper) proveFiles(ctx context.Context, rec *group.Record, places group.List) (failed []int) {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	passed := make([]bool, len(rec.Seats))
	each(len(rec.Seats), func(i int) {
		if h, ok := k.catalog.Host(rec.Seats[i].Host); ok {
			a, err := k.examiner.Ask(ctx, k.client, examine.NewQuestion(h.Peer, group.ShelfID{Group: rec.ID, Index: i}, places))
			passed[i] = err == nil && a.Slots == judge.Passed
			if err == nil && a.Slots == judge.Lied {
				k.noteWrongProof(rec, h, places)
			}
		}
	})
	for i, ok := range passed {
		if !ok {
			failed = append(failed, i)
		}
	}
	if failed == nil {
		for _, place := range places {
			k.firstProofs.set(wire.TicketID{Group: rec.ID, Offset: place.Offset})
		}
	}
	return failed
}
