package intake

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// offer begins a store. It answers for each file: the swarm has it, it is on a new ticket,
// or it must be offered again. An error means that no file got either of the first two.
func (s *Service) offer(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
	v := s.View()
	if err := s.checkOffer(v, req); err != nil {
		return api.OfferReply{}, err
	}
	if taker := v.KeeperOfFile(req.Files[0].RoutingID()); req.Refer && taker != s.ID() {
		at := slices.IndexFunc(v.Keepers, func(other catalog.Keeper) bool { return other.Peer.ID == taker })
		return api.OfferReply{Keeper: &v.Keepers[at].Peer}, nil
	}
	ahead, read := s.mayGoAhead(v, from, req), s.beginCatchUp()
	if ahead && s.checkKey(from) == nil {
		// A refusal that only asks for another try cannot be wrong for long, and may have waited already.
		if reply, err := s.answer(ctx, v, from, req, read); reply.Hosts != nil || rpc.CodeOf(err) == rpc.Busy {
			return reply, err
		}
	}
	if err := s.awaitCatchUp(ctx, read, from); err != nil {
		return api.OfferReply{}, err
	}
	return s.answer(ctx, v, from, req, read)
}

// answer answers an offer from the mirror as it is. A ticket's commit waits for the given read.
func (s *Service) answer(ctx context.Context, v *view.View, from rpc.Caller, req api.OfferRequest, read *catchUp) (api.OfferReply, error) {
	if err := s.beginDay(ctx, from, req); err != nil {
		return api.OfferReply{}, err
	}
	for _, entry := range req.Files {
		s.GenuineRoots(s.Catalog.Find(entry.CID)) // A store that is never committed may be listed too.
		s.noteStored(from.ID, entry)
	}

	if req.BatchFailed {
		s.table.withdraw(from.ID, req.Files)
	}
	for giveUp := time.After(s.Deadline.Retry()); ; {
		files := s.lookUpOffered(from.ID, req.Files)
		if err := s.admitVersion(ctx, from.ID, req, files); err != nil {
			return api.OfferReply{}, err
		}
		reply := api.OfferReply{Copies: s.findDuplicates(ctx, req, files)}
		// The store that made a copy may have failed before the witnesses heard of it. And those that seem away may just have come back.
		if len(reply.Copies) > 0 || s.CheckStore(v) == node.ErrNoWitnesses {
			if err := s.witnesses.Record(ctx); err != nil {
				return api.OfferReply{}, err
			}
		}
		s.askToRecode(from.ID, req, files, &reply)
		unreserve := s.reserveElsewhere(ctx, v, from.ID, files)
		t, otherSender, err := s.claim(v, from, files, req.Following, unreserve)
		if t != nil {
			t.read = read
			err = s.issue(ctx, t, req, &reply)
		} else {
			unreserve()
		}
		for _, f := range files {
			if f.outcome == api.Ticketed && err != nil {
				f.outcome = api.OfferAgain
			}
			reply.Outcomes = append(reply.Outcomes, f.outcome)
		}
		if !reply.MustWait() {
			return reply, nil
		} else if err != nil || otherSender == nil {
			return reply, err
		}
		select {
		case <-otherSender:
		case <-giveUp:
			return reply, nil
		}
	}
}

func (s *Service) checkOffer(v *view.View, req api.OfferRequest) error {
	if len(req.Files) == 0 || len(req.Files) > api.MaxBatch {
		return rpc.Errorf(rpc.Usage, "an offer has 1 to %d files", api.MaxBatch)
	}
	for _, entry := range req.Files {
		if err := entry.Validate(); err != nil {
			return rpc.Errorf(rpc.Usage, "%v", err)
		} else if err := s.checkKind(entry); err != nil {
			return err
		} else if set := s.Self.Trust().Set(); !set.HasHadCode(entry.Code) {
			return rpc.Errorf(rpc.Conflict, "this network stores files as %v; encode the file again", set.Code)
		} else if err := api.CheckTerm(set, entry.Term); err != nil {
			return err
		} else if entry.Term != req.Files[0].Term {
			return rpc.Errorf(rpc.Usage, "the files of an offer have one term")
		}
	}
	if v.Session == 0 || !slices.Contains(v.Working, s.ID()) {
		return s.Unavailable()
	}
	return nil
}

var errRevoked = rpc.Errorf(rpc.Denied, "this key has been revoked; ask the network's admin for another")

// offeredFile is one file of an offer, and the answer for it so far.
type offeredFile struct {
	entry   slot.Entry
	copies  []catalog.Found // that its operator may count on, whole or not
	outcome api.Outcome
	advance advance
	refused bool // by the keeper that it belongs with, so it must be offered there
}

func (s *Service) lookUpOffered(operator identity.ID, entries []slot.Entry) []*offeredFile {
	files := make([]*offeredFile, len(entries))
	for i, entry := range entries {
		files[i] = &offeredFile{entry: entry, copies: s.CopiesOf(entry, operator)}
	}
	return files
}

// claim returns a ticket, not yet placed, for those files that are neither stored nor being
// sent. If there are none, it returns why: a channel that closes when another sender has
// finished or given up, or an error.
func (s *Service) claim(v *view.View, from rpc.Caller, files []*offeredFile, following int64, unreserve func()) (_ *ticket, otherSender <-chan struct{}, err error) {
	d, now, refusal := &s.table, time.Now(), s.Refusal(v)
	d.mu.Lock()
	defer d.mu.Unlock()
	t := &ticket{operator: from.ID, done: make(chan struct{}), claimed: now, expires: now.Add(s.Deadline.CommitLease()), unreserve: unreserve}
	t.term, t.advance = files[0].entry.Term, files[0].advance // A version is offered alone.
	for _, f := range files {
		if f.outcome != api.OfferAgain || f.refused || !s.mayShare(v, t, f.entry) {
			continue
		} else if refusal != nil && refusal != node.ErrNoWitnesses { // They have answered since the view.
			err = refusal
		} else if other := d.senders.ahead(f.entry, from.ID, s.sendingTime(f.entry), s.Deadline.CallTimeout()); other != nil {
			otherSender = other.done
		} else if s.isOvertaken(f.advance) || f.advance.swap == nil && len(s.CopiesOf(f.entry, from.ID)) > len(f.copies) {
			otherSender = finished // A store is committed before it leaves d.senders, so one of the two shows it.
		} else if err = s.checkLimits(v, from, t, f.entry, following); err == nil {
			d.addFile(t, f.entry)
			f.outcome, t.yields = api.Ticketed, len(t.places) == 1 && len(f.copies) == 0
		}
	}
	if len(t.places) == 0 {
		return nil, otherSender, err
	}
	return t, nil, nil
}

// finished is the channel of a sender that has finished.
var finished = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// mayShare reports whether a file may join those on a ticket. Together they stay under
// half a group, like any one file that shares a group.
func (s *Service) mayShare(v *view.View, t *ticket, e slot.Entry) bool {
	return len(t.places) == 0 || t.places.Span()+e.Layout().Span() < s.ShelfSize(v)/2
}

// maxSpare is how much of what is to follow a file its operator's other stores may not take. It has room for a version of a name.
const maxSpare = 4 << 20

// checkLimits says why an operator may not put one more file on a ticket, if it may not.
// The caller holds the ticket table's lock.
func (s *Service) checkLimits(v *view.View, from rpc.Caller, t *ticket, e slot.Entry, following int64) error {
	d, cost := &s.table, catalog.Cost(e)
	payer := s.payerOf(t, from)
	underWay, used, quota := d.loads[from.ID], s.Catalog.Usage(payer.ID), payer.Quota
	sending := *underWay.bytesOf(t.term)
	if t.term.IsTemporary() {
		if err := s.checkAllowance(from, cost, following); err != nil {
			return err
		}
	}
	switch {
	case t.advance.removes && used+cost > quota:
		return errRemovalQuota
	case quota > 0 && used+cost > quota:
		return rpc.Errorf(rpc.Denied, "over quota: %d of %d bytes are used, and this file counts as %d with its padding; ask the network's admin for more", used, quota, cost)
	case quota > 0 && following > quota-used-cost:
		return rpc.Errorf(rpc.Denied, "over quota: %d of %d bytes are used, and %d more bytes are to follow these; ask the network's admin for more", used, quota, following)
	case quota > 0 && used+int64(len(v.Working))*sending+cost+min(max(following, 0), maxSpare) > quota:
		// As much may be under way at every keeper, and admission counts it so against the other operators.
		return s.busy("this operator's other stores may use up its quota")
	case quota > 0 && used+sending+d.unfinished[payer.ID].heldAgainst(e)+cost > quota:
		d.hastenBills(payer.ID)
		return s.busy("the stores that this operator did not finish may have used up its quota")
	case len(t.places) > 0:
		return nil
	case underWay.tickets >= min(maxTickets/4, maxTickets-len(d.tickets)):
		return s.busy("too many stores are under way")
	case d.waste.exceeded(from.ID, t.claimed):
		return s.busy("this operator has begun too many stores that it did not finish")
	}
	return nil
}

// issue finds a ticket its places, and signs it into a reply. If that fails, the ticket ends.
func (s *Service) issue(ctx context.Context, t *ticket, req api.OfferRequest, reply *api.OfferReply) error {
	t.relayed = s.mayRelay(s.View(), req, t.places[0].Entry.Code)
	rec, err := s.place(ctx, t, req)
	if s.Self.Trust().Revoked(t.operator) { // A host may have said so while the keeper waited for enough of them.
		err = errRevoked
	}
	if err != nil {
		s.table.release(t)
		return err
	}
	reply.Ticket = identity.Sign(s.Self, api.Ticket{Group: rec.ID, Places: t.places, Operator: t.operator, Relays: s.relaysFor(t, rec)})
	reply.ID, reply.Hosts, reply.Lease, reply.Alone = t.id(), s.PeersOf(rec), s.Deadline.CallTimeout(), t.group.alone
	reply.Provisional, reply.Queued = t.admission.kind == provisional, t.queued
	reply.Contested = reply.Provisional || s.table.contested(t)
	if !req.Patient {
		t.patience.Store(int64(api.ProofPatience(t.places, reply.SlotsSentAgain())))
	}
	s.ping(reply.Hosts...) // If one is silent, the keeper knows by the time that the client offers again.
	return nil
}
