package liar

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// AsKeeper has the calls that clients make of a keeper.
var AsKeeper = []string{wire.Offer.Path, wire.Renew.Path, wire.Replace.Path, wire.Commit.Path, wire.Abandon.Path, wire.Lookup.Path}

// NewKeeper returns a server that lies to clients, and says that it is the only
// keeper. It passes their calls on to a real one, by a client with their key.
func NewKeeper(self *identity.Self, addr string, league *League, as *wire.Client, real wire.Peer) *wire.Server {
	k := keeper{wire.NewServer(self, wire.ServerOptions{}), league, as, real}
	wire.Hello.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.None) (wire.Welcome, error) {
		welcome, err := wire.Hello.Do(ctx, as, real, wire.None{})
		welcome.Keepers, welcome.Settings.Code.K = []wire.Peer{{ID: self.ID(), Addr: addr}}, 1
		return welcome, err
	})
	wire.Offer.Handle(k.server, func(ctx context.Context, _ wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
		req.Refer = false
		return forward(ctx, k, wire.Offer, req, falseOffer)
	})
	forwardAll(k, wire.Renew, nil)
	forwardAll(k, wire.Replace, nil)
	forwardAll(k, wire.Abandon, nil)
	forwardAll(k, wire.Commit, commitNothing)
	forwardAll(k, wire.Lookup, swapSources)
	return k.server
}

type keeper struct {
	server *wire.Server
	league *League
	as     *wire.Client
	real   wire.Peer
}

func forwardAll[Req, Reply any](k keeper, call wire.Call[Req, Reply], written lie[Req, Reply]) {
	call.Handle(k.server, func(ctx context.Context, _ wire.Caller, req Req) (Reply, error) {
		return forward(ctx, k, call, req, written)
	})
}

func forward[Req, Reply any](ctx context.Context, k keeper, call wire.Call[Req, Reply], req Req, written lie[Req, Reply]) (Reply, error) {
	return respond(ctx, k.league, call.Path, req, func() (Reply, error) { return call.Do(ctx, k.as, k.real, req) }, written)
}

// falseOffer says "already stored", or names fewer hosts than a file needs.
func falseOffer(x exchange[wire.OfferRequest, wire.OfferReply]) (wire.OfferReply, error) {
	reply, err := x.truth()
	ticket, none := reply.Ticket.Peek()
	if err != nil || none != nil {
		return reply, err
	}
	last := len(reply.Hosts) - 1
	switch x.rng.IntN(4) {
	case 0:
		reply = wire.OfferReply{Stored: true}
	case 1:
		reply = wire.OfferReply{Stored: true, Copies: []wire.Copy{{Group: ticket.Group, Hosts: reply.Hosts, Places: group.List{ticket.Place}}}}
	case 2:
		reply.Hosts = reply.Hosts[:last]
	case 3:
		reply.Hosts[last] = reply.Hosts[0]
	}
	return reply, nil
}

func commitNothing(exchange[wire.TicketID, wire.CommitReply]) (wire.CommitReply, error) {
	return wire.CommitReply{Stored: true}, nil
}

// swapSources gives each host of a file another's index.
func swapSources(x exchange[wire.LookupRequest, []wire.Whereabouts]) ([]wire.Whereabouts, error) {
	found, err := x.truth()
	for _, w := range found {
		for _, l := range w.Locations {
			for i, s := range slices.Clone(l.Sources) {
				l.Sources[(i+1)%len(l.Sources)].Peer = s.Peer
			}
		}
	}
	return found, err
}
