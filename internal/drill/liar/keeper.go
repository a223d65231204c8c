package liar

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// AsKeeper has the calls that clients make of a keeper.
var AsKeeper = []string{api.Offer.Path, api.Renew.Path, api.Replace.Path, api.Commit.Path, api.Abandon.Path, api.Lookup.Path}

// NewKeeper returns a server that lies to clients, and says that it is the only
// keeper. It passes their calls on to a real one, by a client with their key.
func NewKeeper(self *identity.Self, addr string, league *League, as *rpc.Client, real rpc.Peer) *rpc.Server {
	k := keeper{rpc.NewServer(self, rpc.ServerOptions{}), league, as, real}
	api.Hello.Handle(k.server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.Welcome, error) {
		welcome, err := api.Hello.Do(ctx, as, real, rpc.None{})
		welcome.Keepers, welcome.Settings.Code.K = []rpc.Peer{{ID: self.ID(), Addr: addr}}, 1
		return welcome, err
	})
	api.Offer.Handle(k.server, func(ctx context.Context, _ rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
		req.Refer = false
		return forward(ctx, k, api.Offer, req, falseOffer)
	})
	forwardAll(k, api.Renew, nil)
	forwardAll(k, api.Replace, nil)
	forwardAll(k, api.Abandon, nil)
	forwardAll(k, api.Commit, commitNothing)
	forwardAll(k, api.Lookup, swapSources)
	return k.server
}

type keeper struct {
	server *rpc.Server
	league *League
	as     *rpc.Client
	real   rpc.Peer
}

func forwardAll[Req, Reply any](k keeper, call rpc.Call[Req, Reply], written lie[Req, Reply]) {
	call.Handle(k.server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) {
		return forward(ctx, k, call, req, written)
	})
}

func forward[Req, Reply any](ctx context.Context, k keeper, call rpc.Call[Req, Reply], req Req, written lie[Req, Reply]) (Reply, error) {
	return respond(ctx, k.league, call.Path, req, func() (Reply, error) { return call.Do(ctx, k.as, k.real, req) }, written)
}

// falseOffer says "already stored", or names fewer hosts than a file needs.
func falseOffer(x exchange[api.OfferRequest, api.OfferReply]) (api.OfferReply, error) {
	reply, err := x.truth()
	ticket, none := reply.Ticket.Peek()
	if err != nil || none != nil {
		return reply, err
	}
	last := len(reply.Hosts) - 1
	switch x.rng.IntN(4) {
	case 0:
		reply = api.OfferReply{Outcomes: []api.Outcome{api.Stored}}
	case 1:
		reply = api.OfferReply{Outcomes: []api.Outcome{api.Stored}, Copies: []api.Copy{{Group: ticket.Group, Hosts: reply.Hosts, Places: group.List{ticket.Places[0]}}}}
	case 2:
		reply.Hosts = reply.Hosts[:last]
	case 3:
		reply.Hosts[last] = reply.Hosts[0]
	}
	return reply, nil
}

func commitNothing(exchange[api.TicketID, api.CommitReply]) (api.CommitReply, error) {
	return api.CommitReply{Stored: true}, nil
}

// swapSources gives each host of a file another's index.
func swapSources(x exchange[api.LookupRequest, []api.Whereabouts]) ([]api.Whereabouts, error) {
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
