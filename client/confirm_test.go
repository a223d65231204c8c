package client

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// falseAcknowledgements are ways for a keeper to say that a file is stored when it is not.
var falseAcknowledgements = map[string]func(*swarm, *wiretest.Node){
	"it skips the proofs of a host that kept nothing": func(s *swarm, keeper *wiretest.Node) {
		hollow := s.hosts[testN]
		wire.PutSlot.Handle(hollow.Server, swallow)
		s.editOffers(keeper, func(reply *wire.OfferReply) { reply.Hosts[0] = hollow.Peer })
	},
	"it names one host twice": func(s *swarm, keeper *wiretest.Node) {
		s.editOffers(keeper, func(reply *wire.OfferReply) { reply.Hosts[0] = reply.Hosts[1] })
	},
	"it says already stored, on hosts that lack it": func(s *swarm, keeper *wiretest.Node) {
		s.editOffers(keeper, func(reply *wire.OfferReply) {
			ticket, _ := reply.Ticket.Peek()
			*reply = wire.OfferReply{Stored: true, Copies: []wire.Copy{{Group: ticket.Group, Hosts: reply.Hosts, Places: ticket.Places()}}}
		})
	},
	"it says already stored, and points to another file": func(s *swarm, keeper *wiretest.Node) {
		other := s.mustPut(s.client(patient), randomFile(small+1))
		wire.Offer.Handle(keeper.Server, func(_ context.Context, _ wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
			defer s.lock()()
			c := copyAt(s.stored[other][0])
			c.Places[0].Entry = req.Entry
			return wire.OfferReply{Stored: true, Copies: []wire.Copy{c}}, nil
		})
	},
	"it says already stored, and names another file": func(s *swarm, keeper *wiretest.Node) {
		other := s.mustPut(s.client(patient), randomFile(small+1))
		wire.Offer.Handle(keeper.Server, func(context.Context, wire.Caller, wire.OfferRequest) (wire.OfferReply, error) {
			defer s.lock()()
			return wire.OfferReply{Stored: true, Copies: []wire.Copy{copyAt(s.stored[other][0])}}, nil
		})
	},
	"it gives the ticket of another file to hosts that keep only that": func(s *swarm, keeper *wiretest.Node) {
		other := s.mustPut(s.client(patient), randomFile(small+1))
		unlock := s.lock()
		c := copyAt(s.stored[other][0])
		unlock()
		for _, host := range s.hosts[:testN] {
			keep := s.putSlot(host)
			wire.PutSlot.Handle(host.Server, func(ctx context.Context, from wire.Caller, req wire.SlotUpload, body io.Reader) (wire.None, error) {
				if ticket, _ := req.Ticket.Peek(); ticket.Group == c.Group {
					return swallow(ctx, from, req, body)
				}
				return keep(ctx, from, req, body)
			})
		}
		s.editOffers(keeper, func(reply *wire.OfferReply) {
			reply.Hosts, reply.Ticket = c.Hosts, identity.Sign(s.signer, wire.Ticket{Group: c.Group, Place: c.Places[0]})
		})
	},
	"it says already stored, and names no host": func(s *swarm, keeper *wiretest.Node) {
		s.editOffers(keeper, func(reply *wire.OfferReply) { *reply = wire.OfferReply{Stored: true} })
	},
}

func swallow(_ context.Context, _ wire.Caller, _ wire.SlotUpload, body io.Reader) (wire.None, error) {
	_, err := io.Copy(io.Discard, body)
	return wire.None{}, err
}

// editOffers has a keeper change its replies, and commit whatever it is asked to.
func (s *swarm) editOffers(keeper *wiretest.Node, edit func(*wire.OfferReply)) {
	wire.Offer.Handle(keeper.Server, func(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
		req.Avoid = nil
		reply, err := s.offer(ctx, from, req)
		edit(&reply)
		return reply, err
	})
	wire.Commit.Handle(keeper.Server, func(context.Context, wire.Caller, wire.TicketID) (wire.CommitReply, error) {
		return wire.CommitReply{Stored: true}, nil
	})
}

func TestAKeepersWordAloneAcknowledgesNothing(t *testing.T) {
	for name, lie := range falseAcknowledgements {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN+1)
			lie(s, s.keepers[0])
			if _, err := put(t.Context(), s.client(patient), randomFile(small)); CodeOf(err) != Busy && CodeOf(err) != Unavailable {
				t.Errorf("the store ended in %v", err)
			}
		})
	}
}

func TestAStoreGetsPastAKeeperThatAcknowledgesFalsely(t *testing.T) {
	for name, lie := range falseAcknowledgements {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarm(t, 2, 3*testN), randomFile(small)
			cargo, err := load(t.Context(), s.code, bytes.NewReader(data), small)
			if err != nil {
				t.Fatal(err)
			}
			ranked := s.ranked(cargo.entry.CID)
			lie(s, ranked[0])
			wire.Offer.Handle(ranked[1].Server, func(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
				if req.Refer {
					return wire.OfferReply{Keeper: &ranked[0].Peer}, nil
				}
				return s.offer(ctx, from, req)
			})
			s.mustPut(s.client(patient), data)
		})
	}
}

func TestAReplacementThatIsAlreadyAHostIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		s.alone = true
		wire.PutSlot.Handle(s.hosts[0].Server, func(context.Context, wire.Caller, wire.SlotUpload, io.Reader) (wire.None, error) {
			return wire.None{}, wire.Errorf(wire.Failed, "a bad disk")
		})
		s.editOffers(s.keepers[0], func(*wire.OfferReply) {})
		wire.Replace.Handle(s.keepers[0].Server, func(context.Context, wire.Caller, wire.ReplaceRequest) (wire.Peer, error) {
			return s.hosts[1].Peer, nil
		})
		_, err := put(t.Context(), s.client(patient), randomFile(small))
		wantCode(t, err, Unavailable)
	})
}

func TestAStoreWaitsForAHostThatIsTooBusyToConfirm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		var asked atomic.Int32
		wire.Confirm.Handle(s.hosts[0].Server, func(ctx context.Context, from wire.Caller, q wire.Confirmation) (wire.Answer, error) {
			if asked.Add(1) < 3 {
				return wire.Answer{}, wire.ErrHandingOver
			}
			return s.confirm(s.hosts[0])(ctx, from, q)
		})
		s.mustPut(s.client(patient), randomFile(small))
		defer s.lock()()
		if len(s.offers) != 1 || asked.Load() != 3 {
			t.Errorf("it took %d offers and %d challenges", len(s.offers), asked.Load())
		}
	})
}

// A host that could foretell its seed would keep only the cells that it draws.
func TestEveryChallengeOfAStoreHasANewSeed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		seeds := map[slot.Seed]bool{}
		for _, host := range s.hosts {
			wire.Confirm.Handle(host.Server, func(ctx context.Context, from wire.Caller, q wire.Confirmation) (wire.Answer, error) {
				unlock := s.lock()
				seeds[q.Seed] = true
				unlock()
				return s.confirm(host)(ctx, from, q)
			})
		}
		c, data := s.client(patient), randomFile(small)
		s.mustPut(c, data)
		s.mustPut(c, data)
		defer s.lock()()
		if len(seeds) != 2*testN {
			t.Errorf("%d challenges had %d seeds", 2*testN, len(seeds))
		}
	})
}
