package upload_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// falseAcknowledgements are ways for a keeper to say that a file is stored when it is not.
var falseAcknowledgements = map[string]func(*Swarm, *rpctest.Node){
	"it skips the proofs of a host that kept nothing": func(s *Swarm, keeper *rpctest.Node) {
		hollow := s.Hosts[N]
		api.PutSlot.Handle(hollow.Server, swallow)
		editOffers(s, keeper, func(reply *api.OfferReply) { reply.Hosts[0] = hollow.Peer })
	},
	"it names one host twice": func(s *Swarm, keeper *rpctest.Node) {
		editOffers(s, keeper, func(reply *api.OfferReply) { reply.Hosts[0] = reply.Hosts[1] })
	},
	"it says already stored, on hosts that lack it": func(s *Swarm, keeper *rpctest.Node) {
		editOffers(s, keeper, func(reply *api.OfferReply) {
			ticket, _ := reply.Ticket.Peek()
			*reply = api.OfferReply{Outcomes: []api.Outcome{api.Stored}, Copies: []api.Copy{{Group: ticket.Group, Hosts: reply.Hosts, Places: ticket.Places}}}
		})
	},
	"it says already stored, and points to another file": func(s *Swarm, keeper *rpctest.Node) {
		other := s.MustPut(s.Client(Patient), RandomFile(Small+1))
		api.Offer.Handle(keeper.Server, func(_ context.Context, _ rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			defer s.Lock()()
			c := CopyAt(s.Stored[other][0])
			c.Places[0].Entry = req.Files[0]
			return api.OfferReply{Outcomes: []api.Outcome{api.Stored}, Copies: []api.Copy{c}}, nil
		})
	},
	"it says already stored, and names another file": func(s *Swarm, keeper *rpctest.Node) {
		other := s.MustPut(s.Client(Patient), RandomFile(Small+1))
		api.Offer.Handle(keeper.Server, func(context.Context, rpc.Caller, api.OfferRequest) (api.OfferReply, error) {
			defer s.Lock()()
			return api.OfferReply{Outcomes: []api.Outcome{api.Stored}, Copies: []api.Copy{CopyAt(s.Stored[other][0])}}, nil
		})
	},
	"it gives the ticket of another file to hosts that keep only that": func(s *Swarm, keeper *rpctest.Node) {
		other := s.MustPut(s.Client(Patient), RandomFile(Small+1))
		unlock := s.Lock()
		c := CopyAt(s.Stored[other][0])
		unlock()
		for _, host := range s.Hosts[:N] {
			keep := s.PutSlot(host)
			api.PutSlot.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
				if ticket, _ := req.Ticket.Peek(); ticket.Group == c.Group {
					return swallow(ctx, from, req, body)
				}
				return keep(ctx, from, req, body)
			})
		}
		editOffers(s, keeper, func(reply *api.OfferReply) {
			reply.Hosts, reply.Ticket = c.Hosts, identity.Sign(s.Signer, api.Ticket{Group: c.Group, Places: group.List{c.Places[0]}})
		})
	},
	"it gives an outcome of a later version": func(s *Swarm, keeper *rpctest.Node) {
		editOffers(s, keeper, func(reply *api.OfferReply) { reply.Outcomes = []api.Outcome{api.Recode + 1, api.Stored} })
	},
	"it asks for a code that the network never had": func(s *Swarm, keeper *rpctest.Node) {
		weak, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2)
		editOffers(s, keeper, func(reply *api.OfferReply) {
			reply.Outcomes, reply.Codes = []api.Outcome{api.Recode}, []erasure.Code{weak}
		})
	},
	"it says already stored, and names no host": func(s *Swarm, keeper *rpctest.Node) {
		editOffers(s, keeper, func(reply *api.OfferReply) { *reply = api.OfferReply{Outcomes: []api.Outcome{api.Stored}} })
	},
}

func swallow(_ context.Context, _ rpc.Caller, _ api.SlotUpload, body io.Reader) (rpc.None, error) {
	_, err := io.Copy(io.Discard, body)
	return rpc.None{}, err
}

// editOffers has a keeper change its replies, and commit whatever it is asked to.
func editOffers(s *Swarm, keeper *rpctest.Node, edit func(*api.OfferReply)) {
	api.Offer.Handle(keeper.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
		req.Avoid = nil
		reply, err := s.Offer(ctx, from, req)
		edit(&reply)
		return reply, err
	})
	api.Commit.Handle(keeper.Server, func(context.Context, rpc.Caller, api.TicketID) (api.CommitReply, error) {
		return api.CommitReply{Stored: true}, nil
	})
}

func TestAKeepersWordAloneAcknowledgesNothing(t *testing.T) {
	for name, lie := range falseAcknowledgements {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, N+1)
			lie(s, s.Keepers[0])
			if _, err := Put(t.Context(), s.Client(Patient), RandomFile(Small)); client.CodeOf(err) != client.Busy && client.CodeOf(err) != client.Unavailable {
				t.Errorf("the store ended in %v", err)
			}
		})
	}
}

func TestAStoreGetsPastAKeeperThatAcknowledgesFalsely(t *testing.T) {
	for name, lie := range falseAcknowledgements {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := NewSwarm(t, 2, 3*N), RandomFile(Small)
			ranked := s.Ranked(blake3.Sum256(data))
			lie(s, ranked[0])
			api.Offer.Handle(ranked[1].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if req.Refer {
					return api.OfferReply{Keeper: &ranked[0].Peer}, nil
				}
				return s.Offer(ctx, from, req)
			})
			s.MustPut(s.Client(Patient), data)
		})
	}
}

// Those who find the file as a duplicate stay after one failed challenge. If its sender
// left, they would meet at no keeper, and each would make a copy.
func TestASenderStaysWithItsKeeperAfterOneFailedChallenge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := NewSwarm(t, 2, N+1), RandomFile(Small)
		api.Confirm.Handle(s.Hosts[0].Server, func(context.Context, rpc.Caller, api.Confirmation) (api.Answer, error) {
			return api.Answer{}, rpc.Errorf(rpc.NotFound, "not for you")
		})
		api.Offer.Handle(s.Ranked(blake3.Sum256(data))[1].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			t.Error("it went to the second keeper")
			return s.Offer(ctx, from, req)
		})
		if _, err := Put(t.Context(), s.Client(Patient), data); err != nil {
			t.Error(err)
		}
	})
}

func TestAReplacementThatIsAlreadyAHostIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		s.Alone = true
		api.PutSlot.Handle(s.Hosts[0].Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Failed, "a bad disk")
		})
		editOffers(s, s.Keepers[0], func(*api.OfferReply) {})
		api.Replace.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.ReplaceRequest) (rpc.Peer, error) {
			return s.Hosts[1].Peer, nil
		})
		_, err := Put(t.Context(), s.Client(Patient), RandomFile(Small))
		WantCode(t, err, client.Unavailable)
	})
}

func TestAStoreWaitsForAHostThatIsTooBusyToConfirm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		var asked atomic.Int32
		api.Confirm.Handle(s.Hosts[0].Server, func(ctx context.Context, from rpc.Caller, q api.Confirmation) (api.Answer, error) {
			if asked.Add(1) < 3 {
				return api.Answer{}, api.ErrHandingOver
			}
			return s.Confirm(s.Hosts[0])(ctx, from, q)
		})
		s.MustPut(s.Client(Patient), RandomFile(Small))
		defer s.Lock()()
		if len(s.Offers) != 1 || asked.Load() != 3 {
			t.Errorf("it took %d offers and %d challenges", len(s.Offers), asked.Load())
		}
	})
}

// A host that could foretell its seed would keep only the cells that it draws.
func TestEveryChallengeOfAStoreHasANewSeed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		seeds := map[slot.Seed]bool{}
		for _, host := range s.Hosts {
			api.Confirm.Handle(host.Server, func(ctx context.Context, from rpc.Caller, q api.Confirmation) (api.Answer, error) {
				unlock := s.Lock()
				seeds[q.Seed] = true
				unlock()
				return s.Confirm(host)(ctx, from, q)
			})
		}
		c, data := s.Client(Patient), RandomFile(Small)
		s.MustPut(c, data)
		s.MustPut(c, data)
		defer s.Lock()()
		if len(seeds) != 2*N {
			t.Errorf("%d challenges had %d seeds", 2*N, len(seeds))
		}
	})
}

// The hosts that could not give the first copy back have friends, who are given the second.
func TestOnceACopyCannotBeReadBackTheNextIsReadBackToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := NewSwarm(t, 1, 3*N), RandomFile(Small)
		c := s.Client(Patient)
		cid := s.MustPut(c, data)
		for _, host := range s.Hosts[:N+2] {
			api.ReadShelf.Handle(host.Server, s.ReadShelf(host, func(int64) bool { return true }))
		}
		if _, err := c.Put(t.Context(), bytes.NewReader(data), Small, client.WithReadBack()); err != nil {
			t.Fatal(err)
		}
		if err := c.Get(t.Context(), cid, io.Discard); err != nil {
			t.Errorf("the store was acknowledged, and then: %v", err)
		}
	})
}
